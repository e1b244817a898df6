# A sweep of voids reads each page once

**The problem.** Real networks find 7 to 23% of their clicks invalid, and a void cost as much as 17 clicks: 68 to 76 µs over three nodes on busy cores. The target was 15.
`Segment.filedClick` made seven reads for each void: a locator's bucket, the id's page and five fields' pages. Neighbours shared nothing, so order hardly helped. The leader also searched the table of ids three times.

**The result is 15 to 17 µs for a sweep in the clicks' order, and 28 to 31 for one in no order.** Voids with no click take 17 to 21. So the target is all but met for the first, and missed for the others.

## Measured

Three unprimed nodes had ten cores of a quiet 32-core AMD EPYC virtual machine, and their data in memory: `experiments/voids/quiet.py sweep`. They held 12 million clicks, and 24 connections sent 800,000 voids in requests of 500.
ae969af4 alternated with this change. CPU is summed over the nodes, without the compiler.

| | µs before | after | thousand/s before | after |
|---|---|---|---|---|
| Voids in the clicks' order | 51.9, 53.5, 39.9 | 16.9, 16.9, 15.2 | 169, 162, 224 | 402, 407, 433 |
| Voids in no order | 53.6, 48.4, 46.2 | 30.7, 28.4, 28.8 | 171, 188, 204 | 276, 293, 286 |
| Voids whose clicks never come | 22.3, 32.6, 23.2 | 21.4, 17.4, 18.7 | 254, 235, 264 | 312, 375, 343 |
| A replay of old clicks | 8.0, 9.4, 7.6 | 4.8, 4.5, 4.2 | 590, 581, 589 | 655, 764, 800 |

- **The cluster was small and young, which flatters the second and third rows.** A shard had five segments, so the voids in no order still kept its locators in memory. Over a real day they add a read of about 3 µs.
  In a cluster over a day old, a timed void with no click also asks the locators of the five minutes before the horizon. That was not timed.
- The ordered sweep voided every click of its stretch. One that voids 15% reads a page for every 150 voids, and not for every 1,000. That was not timed either.
- The totals were read at once, and in four of the six runs the counts had not caught up. The runs below waited, and all were exact.
- The peak with 15% voided, five clicks a request and long ids (`quiet.py peak`), in one run of 10 s after the change: 250,000/s, exact, 19.2 µs an attempt, a p99 of 28 ms, and freshness of 3.2 s.
  A later run of 40 s, after 25 s of warm-up, also kept up and was exact, but took 26.2 µs and **had a p99 of 83 ms, against the limit of 50.** By 5 s that was 17 to 22 ms for 25 s, and then 157, 77 and 104. We did not trace the rise.
  The first merges of histories fall about there, and so may the recount's work ahead.
- On that later cluster a sweep took 17.0 µs in order, 23.9 in no order and 22.2 with no clicks, in one run each. Its totals were exact.

`sweep.py` also drops the nodes' files from the page cache first. It ran on four cores of a **very busy** machine, shared with the sender, whose host may cache the disk. 8ddad141 alternated with the change.

| µs | before | after |
|---|---|---|
| Voids in order, cached | 60, 71, 65 | 49, 35, 25 |
| The same, cold | 54, 95, 57 | 42, 31, 25 |
| 20,000 voids in no order, cold; too few to outweigh the idle nodes' work | 111, 255, 125 | 127, 86, 53 |
| A replay, cold | 12, 17, 15 | 17, 12, 9 |

### On the release's code

`experiments/overload/beside.sh cold` ran three times on four cores of a busy machine, shared with the sender. The nodes held 14 million clicks, and their files were dropped from the page cache before each case. All totals were exact.

| from a cold disk | µs | thousand/s | MB read |
|---|---|---|---|
| 400,000 voids in the clicks' order | 21, 22, 25 | 181, 168, 127 | 305, 380, 406 |
| 100,000 in no order | 29, 30, 38 | 128, 118, 89 | 280, 261, 291 |
| A replay of 1.2 million clicks | 5.8, 7.2, 7.5 | 455, 353, 318 | 278, 471, 419 |

Cached, and with younger code, the same runs took 22 to 29, 25 to 34 and 7 to 9 µs. So a cold start adds no CPU that shows. **But these files are so few that each case soon had them cached again,** and the host may cache the disk. A sweep in no order over a full cold day is still untimed.

`beside.sh peak` ran the peak with 15% voided twice more, for 50 s after 25, on unprimed nodes whose heaps were touched at the start. Another cluster ran on the same machine, and the host held back 1 to 2 of its cores.
Both kept up and were exact, at 27 and 28 µs, with **a p99 of 105 and 114 ms.** By 5 s it was 185, 116, 105, 44, 37, 31, 35, 24, 22, 24, and 177, 153, 62, 111, 44, 38, 28, 37, 28, 29.
So it falls under 50 ms once the nodes are 45 s old, as it would while code is compiled, and the late rise above did not come again. That run's heaps had not been touched. Primed nodes were not timed.

## Options

Single figures are µs a void from profiles on that busy machine, where an ordered sweep took 57.

| option | |
|---|---|
| **Sort a request's reads by segment and row** | Chosen. Reading ids and fields fell from about 20 to 0.7 in order |
| **Hold a busy segment's locator in memory** | Chosen. A bucket fell from 3 to 0.7, for replays too. One read of 6 MB costs as much as 2,000 lookups, so `BusyLocators` waits for that many. Lookups that are spread over a day hold nothing |
| Try the next row before the locator | Not built. A row doesn't say whether it is a click, nor whether it is its id's latest attempt, so it would need a second structure. It also fails when only a few rows are voided |
| Map the files | Not built. A page fault on a slow disk would hold up every thread at the next safepoint, and the watch for hung disks would not see it |
| Keep decoded pages across requests | Not built. It would make a small benchmark in no order quick, and do nothing for a day of 500 segments |
| **Search the table once for a request** | Chosen. `FiledClick` now says through which segment it is complete, also for an id that was not found. 2.2 became 0.9 |
| **Ask the filter of waiting voids for a run of clicks** | Chosen, so that its cache misses overlap. It was not timed by itself |
| Small things | A generation is sorted without an object for each id, a void with no click skips a pass that can find nothing, and streams became loops. They were not timed by themselves |
| Verdicts as packed rows from socket to segment | Not built. All decoding and encoding of verdicts came to about 2 of the 28 that were left, and some of that would stay |

## What is left

After the first three, the 28 were: the history on two replicas 4.1, the rest of applying 2.3, the leader's lookups and entry 3.3, the reads ahead 1.5, writing histories 2.1, the ledger and the archive 1.3, the log 1.9,
the gateway 1.7, the collector 1.5, and 4.8 between nodes, much of which follows time and not voids. No part stands out. Merges of histories add about 1.3 for each of their tiers, of which a real shard has three.

A second profile, on the busy machine, was as flat. Of an ordered sweep, applying took 15%, merges of histories 5%, the reads ahead 3% and the proposer 3%, and no method by itself 2%. In no order, the reads ahead rose to 10%, mostly for a page of each column for each void. Nothing was changed for it.

**Age was the real cliff,** since each void asked every run of histories of the last 62 days. [An index and lulls](old-histories.md) have ended that.

**Tests.** `ReadAheadTest`, and `IdIndexPropertyTest`, which keeps whatever was read ahead, however stale.
