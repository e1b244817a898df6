# The check of notes and unanswered credits

A model that had not written them tried for a quarter of an hour to break four fixes on real nodes, at bcf949e6.

It found that [sound voids were refused](../bugs/voids/2027-01-10-sound-voids-refused.md), and that [the console let an earlier credit pass for a new one](../bugs/console/2027-01-10-console-hides-a-refused-credit.md).

| fix | what was run | result |
|---|---|---|
| Unknown fields are judged by value | 47 notes on clicks, voids and credits, each in five forms of body, also on 0.4.0. They had broken UTF-8, half a surrogate pair, long values and a byte order mark | Clicks were answered as by 0.4.0. No note spoiled its neighbour. Beside the find, a credit is refused for a note such as `Dr.`, `BOB` or `PHP`, as the manual says |
| The console keeps a credit's id | Nine cases in Chromium, with held requests, lost answers, two tabs and a sign-out | No credit counted twice. One case is the find |
| The sink believes only some transforms | Eleven of Kafka 4.4.0's transforms, each with a plain cost, the default and a null | No null was billed. A true default was billed behind all but `Flatten` |
| No heartbeat ends a cut | Three nodes. One lost its link to the control shard's leader, or all data lanes, and a token was revoked | With one link cut, it got 401 at the first try. With silent lanes it got 503 at 75 s. After each cut it got 401, and a good token worked |

`ConsoleMoneyTest` passed twice, once on starved cores.

**Changed tests.** `TokenCacheTest`, `ConsoleMoneyTest` and `ClickLedgerSinkTaskTest` moved or widened their set-up and lost no assertion. All are as strict as before.

## Leads left

- A node that is cut wholly from the control shard's leader, and gets only heartbeats from a follower, hears most nodes and no leader. By the code its minute then doesn't run. In one run a revoked token passed the check at 75 s, and its void got `retry`. In another it got 503 at 95 s.
- With two unanswered ids for one advertiser, a third amount overwrites one's amount. By the code, a repeat may then take the wrong id.
- Transforms from another plugin's folder, and the steps for the sink after a restore, were not run.
