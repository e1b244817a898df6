# The closing run, and a check of every promise on 0.4.1

An independent check by a model, on real nodes with eight shared cores. The code was 0594ce58, unless a row says otherwise. Each row is one run.

**No run lost a confirmed click, counted one twice or sealed a wrong total.** One bug was found: [verdicts' notes made large writes late](../bugs/replicas/2027-01-09-notes-hold-up-writes.md).

## The closing run

Three nodes came from `init`, with no settings. They had the real clock, which libfaketime moved on in restarts between seven spells of uneven traffic over four days.
Senders gave 985,501 clicks with retries and late ones, 10,910 voids, retractions, 366 credits, a rule, and 1.4 million repeats of one id for which a void waited.
A backlog of 200,000 rows was backfilled twice, the second time while the shards grew from three to five. One node was killed for 15 s.

| day | clicks | cost in micros | invoices |
|---|---|---|---|
| 1 | 51,703 | 51,652,681,724 | 1,444 |
| 2 | 120,492 | 120,335,861,730 | 2,213 |
| 3 | 541,193 | 541,903,098,979 | 2,969 |
| 4 | 255,701 | 256,300,864,620 | 2,690 |

Each seal, line and amount due equalled a count made from the senders' record alone, with no adjustment or mend. `verify` gave the same figures. No answer was late.

## Runs under faults

The first five had the load and the checker of [the check of the core](2027-01-09-check-of-the-core.md), with over 100 rules, and growths that were asked for and mostly stopped.
A power cut killed the node, shut its ext4 image down with no flush, and removed its boot marks. Before a restore the load had ended, so no gap was replayed.

| nodes | faults | besides | rows | seals | result |
|---|---|---|---|---|---|
| 3 to 4 to 3 | 55: stops, a reboot, empty and old disks, pauses, cuts | Backups, 4 hand-overs | 205,791 | 7 | Held. `export` did not run (1) |
| 3 | 50: 8 power cuts, hung and slow disks, cuts | Backups, 3 hand-overs, a restore | 187,778 | 7 | Held |
| 3 to 4 to 3 | 66: kills of most nodes, images, pauses, cuts | 4 hand-overs, a restore, then offloading | 115,435 | 89 | Held (2) |
| 3 | 39, of up to 20 s: a power cut, hung disks, pauses, cuts | Offloading beside backups and 2 hand-overs, then a restore | 157,135 | 77 | Figures held (3) |
| 5 to 6 to 5, 6302f347 | 46: a power cut of all, empty disks, an image, a bare majority, cuts | No growth ended | 152,373 | 7 | Figures held (4) |
| 3 | A kill, a pause, a cut, a reboot | A growth; 40,000 clicks a second on starved cores | 9.9 million | 2 | Exact |
| 3, 6302f347 | The same, and a kill of all | A growth; 176,000 to 261,000 clicks a second outside the full stop, which also ended a backup | 32.6 million | 2 | Exact |

1. The removed node's folder had come back with no `cluster.def`. The rig had started that node with no pid file, so `nodes remove` presumably could not stop it. With the pid file, the fifth run's removal left no such fault.
2. At a load average of 140, a day took up to 10 s to seal. The rig was held until the restored cluster had caught up, past its own limit of 290 s.
3. The checker flagged that the nodes were never all ready in the 90 s after the power cut. That node confirmed clicks after about 35 s, and was then paused twice, and another's disk hung. The rig made no more stops after that.
4. The rig had put a node back from an image without syncing its own copy, so the power cut emptied that node's settings, and it could not start. They were restored by hand after the load. The checker flags that.

## Writes with no answer within 5 s

| cause | the first five runs | the two fast runs |
|---|---|---|
| No connection, or one that closed at once or as its node was stopped | 3,726 | 10,504 |
| Its node was paused | 23 | 48 |
| **Late with no such cause** | **1** | **28** |

Those 29 took 5.0 to 5.6 s by the sender's clock, which included the sending, at load averages of 130 to 140. Fifteen were on a node that had just started. The sender was starved too.
The faster run had a quieter machine, timed from the last byte, and had none in 43,576 requests.

## The newest fixes

| commit | what was tried | result |
|---|---|---|
| 05fd0396 | 45 random steps on clusters of one to four nodes: emptied disks and deleted files, each followed by the loss of a sound node; restarts, growths, added nodes. After each, the counts, the feed and a seal had to follow, and mostly a backup | Nothing stalled |
| 0ee3d6df, a1aa0932 | Up to 200 requests at once, of up to 100,000 clicks, valid or not, and verdicts and credits with notes | The bug above |
| a960dfaa, its fix | The bug's script, and the same with 60 of 5,000 names in each void, which outruns the memory of names | No answer took over 4.5 s, and all senders were confirmed |
| c68617b7, 9b37bad9 | Read, and met only by the random faults and stopped growths | Nothing found |

**Changed tests.** Those of 05fd0396 are as strict or stricter, but one: `followersThatApplyNothingKeepNoClickFromReaders` now demands the opposite, which is the fix's recorded cost.
The two added waits weaken no assertion. 0ee3d6df gives the HTTP tests' fake cluster a deadline of ten minutes, so they keep their meaning, and only `WriteDeadlineTest` meets the timer.

## Leads left

- Parsing itself has no deadline. One body with over half a million different field names should still be late, and never confirmed.
- A write that is pipelined behind a slow read has used its time before it starts. By the code it gets `retry` from a sound cluster.
- A follower that stores the log but can't serve, beside a node that is down, for longer than 20 s. Also the 4 GiB of withheld batches.
- The replay of a restore's gap under faults, faults of the buckets, and power cuts at the peak rate.
