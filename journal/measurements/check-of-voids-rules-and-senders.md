# The independent check of the fixes for voids, rules and senders

A model that wrote none of these fixes made it on 2027-01-09, at commit 64fae70c, with unchanged programs on one busy machine. Each row is one run unless it says otherwise.

## Finds

| bug | runs that showed it | without its trigger |
|---|---|---|
| [A replayed void takes the other click of a reused id](../bugs/voids/2027-01-09-replayed-void-takes-other-click.md) | 2 of 2, in each of two orders | held in both |
| [A binary first line stops a shipper](../bugs/replicas/2027-01-09-binary-line-stops-a-shipper.md) | 2 of 2, with syslog-ng | held |
| [A long preview competes with itself](../bugs/replicas/2027-01-09-long-preview-competes-with-itself.md) | 2 of 2 | held |

## What held

| fix | what was run | what was seen |
|---|---|---|
| K100 | Three nodes went from 0.4.0 to the new release and finished, with kills, pauses and leaps of 11 minutes. Three senders backfilled against a rule that was done, with repeats and waiting voids | Each ad's cost was exact, and the rule voided 4,529 clicks. No replica was mended |
| K101 | 900 ids with seeded clicks, backfills and voids. Six files, with no, exact or near times, with and without advertisers, were previewed and then sent | The preview's money was what the file credited, and each lookup named the void's click. That held on a new cluster, and on one whose history 0.4.0 wrote |
| The stuck id | An id with 3 million attempts, a backfilled one and a waiting void. Eight senders, four of which mixed it with new ids, while each of three nodes was killed | All 8,386 clicks were counted once. Only the stuck id's rows were answered `retry` |
| K146 | Three ids' lists filled under 0.4.0, and two tokens sent one file amid the upgrade. It was retracted 59 days later, after the finish and a restart | All three voids stayed, with exit code 1 |
| K139 | A lookup that needs format 4, on each node right after the finish | 200 on all |
| K130 | 29 kinds of bad line, each first, in the middle and last in a batch, and 99,999 bad lines at once | 200, the good lines stored, and an answer under 2 kB, but for the find |
| K131 | Its finder's script, on a real broker | 100 dead letters |
| K133, long rows, lost answers | `import`, `backfill`, `credits send` and `void` through a proxy that takes 100 kB and loses 15% of its answers | Only the overlong rows were bad. The counts and the credited sum were exact |

Before an upgrade is finished, K101 is not fully fixed, as its page says. With one node of three upgraded, four of the six previews differed from what was credited. With all upgraded, the two with both times and advertisers did.

## Changed tests

| test | verdict |
|---|---|
| `JoinedSearchTest`, `SharedVoidTest`, `RuleLifeTest`, the shippers' cases in `GatewayTest`, `ClickLedgerSinkTaskTest` | Stricter. The last has all four cases of the deleted `DeadLettersTest` |
| `RuleMemoryTest`, `BackfillWorkTest`, `LargeRequestsTest`, `NodesCommandTest`, `RealKafkaTest`, `RuleCommandsTest`, and the stubs | As strict |
| `BackfillGatewayTest` | As strict, but now only for format 3. No unit test has a shard of format 4 whose notice fails |
| The simulation's `Writers` | Stricter for backfills, since it gives no notice itself. `checkUnread` is looser than its comment: any verdict on the id satisfies it, also a retraction |
| `RoughSendingTest.overlongIdsKeepNoOtherVoidFromBeingSent` | It was weakened as it moved, since `pending` would have passed. Commit 1905ead4 restored that |
| The cut line, now in `FileReadingTest` | It has more inputs, and no cluster |
| `UpgradeIssuesTest` | It now finishes by the route, and not by the command. Its new case takes any status but 409 |

## Not run

- A14 and A25 were only read: one needs a review after a mend, and the other searches that hang. So were A5, A6 and K132, and A31 with a paused node.
- K138 and A15 had no fix yet.
- A rule that is made or retracted in a restore's gap, and a node that is added while a gap is open.
- By the code, a lagging void in Kafka takes a newer click of a reused id, with no dead letter.
