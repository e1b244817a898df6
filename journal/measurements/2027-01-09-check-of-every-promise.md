# The check of every promise for release 0.4.0

A model that wrote none of the product recorded what clients sent and got back while real nodes failed under load. It held the record against the manual, with a new
implementation of the [rules of counting](../../docs/counting.md).

**No run lost a confirmed click or counted one twice. One wrong seal was found, in backfill, and was fixed before backfill reached the main branch. Five writes took over 5 s.**

## What was checked

| promised by | check |
|---|---|
| [Promise 1](../../docs/promises.md) | Each confirmed click and verdict is in the archive unchanged. Its stamp lies between its sending and its answer, and the answer fits the rules. Positions are whole. Nothing is adjusted or mended |
| Promise 2, [billing](../../docs/billing.md) | Totals, lines, invoices and rounding equal the separate count, as do the numbers of invalid, duplicate, conflicting and too old attempts. Numbers are gapless, hashes chain, seals and files are the same at each reading, and `verify` passes |
| Promise 3 | A feed that was followed through the faults equals one read at the end. Revisions are gapless, totals follow deltas, and each window's sums by reason and period equal the count |
| Promise 4 | No revision, window or watermark goes back between any two nodes. Each figure is a ledger entry, holds all before its watermark, and no duplicate |
| Promise 5, [the API](../../docs/api.md) | Nothing refused or unsent is stored. A node without a sound majority confirms and shows nothing. Statuses fit their bodies. Each write is answered within 5 s. The cluster recovers |
| [Credits](../../docs/credits.md) | Each confirmed one is stored once, a changed one is refused, numbers are gapless, and the right invoice changes |
| [Sums by source](../../docs/billing.md#sums-by-publisher), [spend](../../docs/spend.md) | Every row equals the count. Spend is read once, at the end |
| [Rules](../../docs/fraud.md#by-rule), [backfill](../../docs/backfill.md) | A rule on a source or a backfill voids just the clicks that match, and none once it is retracted |
| [Operations](../../docs/operations.md#adding-click-shards) | Growth ends under faults, and the day that spans it is sealed rightly |
| [Backups](../../docs/backup.md) | All nodes are killed and deleted under load, and restored from the bucket alone. Senders repeat only what was answered from the snapshot's time on. Nothing may be missing, and earlier seals stay |

One stream has UUIDs, a viral ad with 40% of the clicks, 5% late clicks and retries. It abandons one refused request in twenty, so that a stored refusal would show.
Another has reused ids, times on every border, odd sources, voids, retractions and credits. Backfills race with live clicks of the same ids.

The faults, each on the largest minority unless it says otherwise:

- Kill, SIGTERM, reboot and an emptied disk. A kill of the majority, and of all nodes.
- A pause, stops of 200 ms in every 300, a slow disk and a hung one.
- A cut, both ways or one way.
- One machine put back from a copy, also while the nodes that know better are away.
- A bucket (MinIO) that hangs or is killed.

## Runs

They shared 18 cores with other work, at load averages of 30 to 210, so they say nothing of speed. Each drew its faults at random, and only the run with five nodes met every kind.
Runs with several seals had a manual clock. The last eight were on backfill's branch.

| commit | nodes | click shards | besides | confirmed/s | faults | attempts | backfilled | verdicts | seals | result |
|---|---|---|---|---|---|---|---|---|---|---|
| e7262a79 | 3 | 3 | | 250,499 | 8 | 30,583,406 | | 72,251 | 1 | held |
| e7262a79 | 3 to 12 | 3 to 12 | Three replicas | 5,271 | 12 | 1,136,011 | | 47,320 | 4 | held |
| e7262a79 | 5 to 6 | 5 to 8 | | 5,183 | 24 | 1,646,730 | | 57,471 | 7 | held |
| e7262a79 | 3 | 3 to 5 | Restore | 5,640 | 8 | 661,262 | | 30,520 | 3 | held |
| 21c22e65 | 3 | 3 to 4 | Restore of an empty snapshot, and 20.6 million items sent again | 328,385 | 10 | 83,821,636 | | 137,077 | 1, empty | held |
| 21c22e65 | 3 | 3 | Restore | 5,418 | 7 | 1,417,253 | | 46,150 | 1 | held |
| 21c22e65 | 3 | 3 | A pause of 100 s | 4,519 | 1 | 552,229 | | 8,803 | 1 | held |
| 21c22e65 | 3 | 3 | Overloaded at 250,000/s | 149,716 | 0 | 11,001,976 | | 18,995 | 1 | held |
| Before the fix | 3 | 3 to 5 | | 4,535 | 9 | 838,646 | 355,602 | 74,880 | 8 | **a false mend** |
| Before the fix | 1 | 2 | | 1,477 | 0 | 144,870 | 64,552 | 74,250 | 13 | held |
| Before the fix | 1 | 1 | Few ids, with many ties | 548 | 0 | 42,574 | 19,213 | 19,905 | 19 | held |
| Before the fix | 1 | 1 | The same. `verify` ran on three days only | 18 | 0 | 3,342 | 1,561 | 1,299 | 145 | held |
| After it | 3 | 3 to 5 | Few ids | 1,077 | 5 | 110,022 | 46,631 | 6,631 | 10 | held |
| After it | 3 | 3 to 5 | Restore of an empty snapshot, with the gap backfilled | 3,245 | 11 | 573,559 | 388,016 | 27,839 | 6 | held |
| After it | 3 | 3 to 5 | Restore, with the gap backfilled | 4,167 | 11 | 692,480 | 366,490 | 58,996 | 4 | held |
| After it | 3 | 3 | | 90,237 | 4 | 5,210,697 | 2,214,410 | 67,246 | 1 | held |

### On the last code

| commit | nodes | click shards | besides | confirmed/s | faults | attempts | backfilled | verdicts | seals | result |
|---|---|---|---|---|---|---|---|---|---|---|
| e0ecdcac | 3 | 3 to 5 | Restore, with the gap backfilled | 3,739 | 11 | 2,113,625 | 1,037,986 | 96,513 | 5 | **4 late writes**, all else held |
| e0ecdcac | 3 to 12 | 3 to 12 | Three replicas | 2,311 | 23 | 912,332 | 402,390 | 59,503 | 6 | **1 late write**, all else held |
| be88a015 | 3 | 3 | Cold nodes, which fell behind 250,000/s | 172,569 | 4 | 12,489,848 | | 19,840 | 1 | held |
| be88a015 | 3 | 3 to 4 | | 2,352 | 3 | 138,023 | 56,721 | 4,553 | 4 | held |

be88a015 has the last fix. Its runs had about a minute of load each, and only kills, pauses, cuts and a slow disk.
A restore at 250,000/s on e0ecdcac was stopped during its replay for lack of time, so its record was not checked.

## Writes with no answer within 5 s

| of 432,218 requests | |
|---|---|
| Answered in time | 368,015 |
| No connection, since the node was down or starting | 59,914 |
| Its node was killed or stopped | 3,591 |
| Its node was paused, and took under 5 s apart from that | 282 |
| Its node was paused until the sender gave up, after 30 s | 86 |
| A backfill, within its documented 16 s | 325 |
| **Late with no such cause** | **5** |

Those took 5.3 to 5.7 s by the sender's clock, at a load average of up to 210. Four were answered 503 by nodes that had just been restored, and one 200 by a new node that was not yet ready.
That is a [known issue](../../docs/known-issues.md) on busy cores, and is not fixed.

## Finds

**A wrong seal after a backfill.** In one run every bill was right, but `status` told of voids that could not be mended. A void had been sent three times in a day, and was answered `ambiguous`, `accepted` and `duplicate`.
The recount keeps only a day's first and last repeat, unless an id may have two clicks. It took those to be a horizon apart in stamps, which a backfill makes untrue.
Seven requests made from that case sealed two clicks in place of one. The recount now reads all the voids of a backfilled id, and the seven requests seal rightly.

**`sources.csv` can leave out the dearest source.** A separate trial on three and then four shards compared every row. All named sources were whole, and each table added up to its seal.

| true rows | rows given | sources left out that are dearer than a named one |
|---|---|---|
| 182,997 | 182,997 | 0 |
| 263,310, across a hand-over | 200,001 | 0 |
| 841,280, of about two clicks each | 2,541 | 184,138, and the dearest of all among them |

That follows from [how the table is bounded](../decisions/sums-by-source.md): a shard with a rest can't show that a source is absent. The manual promised more, and now states the limit. The code is unchanged.

**Continuous backups fall behind on starved cores.** At 5,000 attempts a second, snapshots came at most 26 s apart beside kills, pauses and cuts, with an interval of 10 s.
At 250,000 offered, none ended in 72 s with no fault, nor in 80 s with faults. The copy made about 3 MB/s, and seems to have begun its last round again whenever a merge dropped a file.
With a day passing every 15 s, none ended in 100 s of faults, three times. In the run that was stopped, the newest snapshot grew 194 s old. No run had both the peak and spare cores.

## The checker notices errors

- It failed each of twelve doctored records: a lost click, a lost void, a lost credit, a changed cost, a stored refusal, a changed entry, a seal off by one micro, two sources swapped,
  a figure one too high, a missing window, an earlier watermark and a late answer.
- With a false `nodes trust` on a machine that was put back, the cluster really loses history. The checker reported lost clicks and credits, changed entries, and reads that went back.

## Corrections to the rig

The same records were checked again after each of the first five. The last two ended runs before their check, and those were made again.

| false alarm | now |
|---|---|
| A fence stamped rows 1 ms past a manual clock | Allowed only at a stamp that a seal names as a hand-over's |
| Some duplicates were counted twice | Counted once |
| The feed was loaded out of order | Loaded in order |
| The kernel took 5.4 s to close a killed node's sockets | A write is timed until its node's kill |
| A sender gave up on a paused node | A line of its own above |
| The cluster was destroyed before its first snapshot | The rig waits for a snapshot, and fails if none comes in 180 s |
| A rule from the gap was gone after the restore | It is made again |

Another model read these changes, except the last, and found all but two as strict. The first would also pass a stamp that is 1 ms ahead of the cluster time, which `HandOverTest` and the simulation's `STAMP_IS_TRUE` rule out.
And the wait for a snapshot leaves the backup's freshness untested.

## Not covered

Real power loss, separate machines, TLS, network delay and loss, damaged or full disks, wrong clocks, removing or draining nodes, upgrades, offloading and faults of the cold folder.
Nor rules with a limit, `retract_if_found`, unmatched verdicts, explanations, the Java client, the Kafka sink, freshness, or a backfill of 100,000 a second beside the peak.
That a stalled shard delays the seal was checked only by the seals being right.
