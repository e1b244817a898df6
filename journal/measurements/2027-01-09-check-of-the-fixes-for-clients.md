# The independent check of the fixes for clients and connectors

A model made it in 45 minutes, on the unchanged programs of 4e8a2ddf. All ran on loopback, on four cores of a busy machine, with Kafka 4.4, haproxy 2.6.12 and Chromium.

## Finds

1. [After a long stop, the sink's quiet partitions make its busy ones too old](../bugs/replicas/2027-01-09-quiet-partitions-age-busy-ones.md).
2. [Behind a TCP balancer, a busy Java client keeps its connections to a cut-off node](../bugs/clients/2027-01-09-busy-client-keeps-a-cut-off-node.md).
3. [After a credit's answer is lost, the console shows stale words](../bugs/console/2027-01-09-console-misleads-after-a-lost-answer.md).

## The sink

After a stop of 40 h, the manual's connector read two topics. One further run failed in its set-up, when its producer hung.

| cluster | tasks, and partitions a topic | the topics' clicks | too old |
|---|---|---|---|
| `local`, one node | 1, 8 | 320,000 and 80,000 | **27,004, and then 26,394** |
| The same, with a timeout of 3 s | 1, 8 | The same | 0 |
| `local`, one node | 1, 8 | 200,000 each | 0 |
| `local`, three nodes | 4, 12 | 600,000 and 30,000, and then 315,000 each | 0 |
| Made by `init`, three nodes | 1, 8 | 320,000 and 80,000 | 0 |

So the loss is shown only on a `local` cluster. The other kind takes the same steps after its first 15 minutes, and there was time for only one run.

**Three brokers and aborted transactions.** [An earlier check](check-of-proxies-and-several-brokers.md) tried these before the sink learned to rewind. Now two workers fed three nodes with one replica a shard, and a timeout of 2 s.
Nine times a node was paused, so that its shards were away. Meanwhile a broker or worker was killed, a worker or the connector paused, or the number of tasks changed, with cooperative rebalancing.
A third of the clicks had a later copy for another ad, and half of the voids a later `retract_if_found`.

The sink rewound 146 times, and the producer aborted 216 transactions of 300 clicks. Each ad's clicks, voids and cost equalled the producer's record, with 130,062 billable and 6,858 void.
The 1,380 invalid clicks were the only dead letters. The day was not sealed.

## The rest

| what ran | result |
|---|---|
| Five Java clients while one node was cut off from both peers for 70 s, and then from one. They sent directly, and through haproxy in `mode http` and `mode tcp` | All clicks, about 605,000 a run, were confirmed and counted once, and no count went back. Only `mode tcp` stayed slow |
| Credits in the console: answers lost, held and lost twice, a reload, a changed amount or advertiser, two tabs, leaving the page, a paused majority, and the largest and smallest amounts | None was stored twice |
| A rule with clicks that came after its preview, and lost answers of a rule and its retraction | The amount was right, and there was one rule |
| A void that arrived after a reload and its repeat | The click was credited once. It has two voids, both listed, so it takes two retractions |
| A sealed day of 25 h in yen, with `as_of`, its links and a later void | The pages agreed with `invoice show`, `export`, `journal`, `changes`, `statements` and `list` |
| 374 spellings of six files, through `import`, `backfill`, `void` and `credits send`, as dry runs and previews | 262 gave the original's result. In the others rows or files were refused, or the change meant something else. None was seen to be misread |
| A listing of clicks and `causes.csv` into `void`, and a list of credits into `credits send` | All were read |
| `feed --follow`, killed 14 times and rotated three times, while a node was killed and one paused | 46,004 entries, each once, and their cost was what had been sent |

## Changes to existing tests

These were read, and not run.

| test | as strict as at 0.4.0? |
|---|---|
| `WrongLedgerTest` | Yes. The mend is still required, now on four seeds with the replica kept computing. The old schedule still runs with its audit, but requires a statement in place of a mend |
| `ClockCatchUpTest` | **Weaker in one case.** The test of a `local` cluster gained a pause of 2 minutes, since two leaps of 9 h are now over a step. So nothing in it tests a sleep right after a stop. Leaps of 8 h should need no pause. The other change follows the documented step, and tightens its upper bounds |
| `ClickLedgerSinkTaskTest` | Yes for offsets, and stricter on repeats. The test of records that Connect drops went with its guard, so safety now rests on Connect's obeying a rewind, as it did above. No test there shows that `close` forgets `settledAhead`, or that a poll's second batch waits for its first |
| `FieldMappingTest`, `OnCallTest` | Only additions |
| The simulation's `Observer` | Stricter: it passes on `isSlowToOpen` and the control shard's scanner |
| `InheritedFilesTest` | Stricter: the same assertions with a carried file, and two more tests |
| `PeriodRecountTest` | Stricter: one more test. The old ones' void only has another id |

## Leads

From reading, and not run:

- While the time lags, a click that gets `retry` may be overtaken by a later copy with an earlier time in the same request.
- If two tabs have a credit for one advertiser under way, the second's id replaces the first's in local storage. A reload then loses the first.
- A direction column with a name such as `DC`, `+/-` or `side` is taken for a note, by the API too.
- `void --retract` refuses the rows with an empty action that 0.4.0 voided, until the file is edited.
- After an unclean election in Kafka, `settledAhead` may skip other records with the same offsets.

Not tried: the sink's fix for binary ids and defaults with real converters, `group.protocol=consumer`, and proxies with TLS.
