# A void costs the same at any age

**The problem.** Applying a verdict reads its id's history, and nearly every id has none. To learn that, each replica asked [every run of 62 days](../bugs/replicas/2027-01-10-voids-cost-more-with-age.md), on its loop.
With 15% of 2 billion clicks a day voided, one of five shards has 52 large runs after a week and 460 after two months, and takes 8,000 voids a second.

**The result.** The leader asks an index, off the loop, in at most four reads. It logs what it found, so applying a new id's void reads no large run on any replica.

## Measured

`experiments/voids/Age.java` asks a store for ids that it lacks. It ran on four cores of a busy machine, so the reads are exact and the times rough. There were as many runs as a real shard has, but of 120,000 ids and not 8 million, since those would take 340 GB.
Eight runs of the real size took the same reads as eight small ones. Cached figures are the range of three turns. Cold ones are one turn after the files were dropped from the page cache, on a disk that others kept busy.

| an absent id | 52 runs: reads | µs cached | cold | 460 runs: reads | µs cached | cold |
|---|---|---|---|---|---|---|
| Ask each run, as it was | 52.3 | 86 to 88 | 6,100 | 463 | 2,040 to 2,150 | 401,000 |
| Hold every directory | 0.3 | 6.1 to 6.3 | 50 | 2.7 | 95 to 136 | 3,100 |
| **The index,** on the leader's reading threads | 2 | 6.0 to 6.2 | 330 | 2 | 7.7 to 8.6 | 2,600 |
| **With a lull,** on each loop | 0 | 0.4 | 0.3 | 0 | 2.2 to 2.4 | 3.1 |

With runs of the real size, the index took 5.1 bytes an id, or 6% of the runs. Building it from nothing took 91 ns an id.

`aged.sh` gave one real node 18 million clicks and voided them all, which makes two large runs. It repeated 200,000 of the voids three times, twice after a kill that left four index files missing, cut, swapped or zeroed. All were answered `duplicate`, and the total was exact.
Both times that it ran, the node logged only the swapped file, where smaller runs logged the cut and the zeroed one too; we did not find why. No real cluster has been aged to 52 runs.

## Options

| option | |
|---|---|
| Hold every directory | 7 GB a shard. And each filter passes one absent id in 150, so at 460 runs it was slower than the index |
| Slices of the directories side by side | Our first idea, and quick to build, since it needs no items. But it has the same false hits, which grow with age: 2.7 reads, on top of its own 15 kB. Not built |
| Merge runs further | A run is deleted whole, so it may span only 8 days. Over 30 would be left, and a merge would write 11 GB twice. Not built |
| **An index of fingerprints** | Chosen. 44 bits of each hash and its run, in pages that need no directory. Files grow by eight, so a stripe has three at most |
| The index in the checkpoint | A replica that warms would have it at once. But it would be copied, compared and backed up, and is rewritten weekly. Not built |
| The index alone | At 19 GB it is not cached, and a cold read for each void would fill the loop. A replica that has only stored has none, and would hold up the counts while it builds |
| Followers read ahead on other threads | Needs no format, but every replica reads, and still needs an index. Not built |
| **The leader logs a lull** | Chosen, at a byte a verdict. It is a time in which the id's history was not put. That is a fact of the log, so it holds however each replica has merged its runs, and for however long the entry waits |

## Why a bad index gives no wrong answer

The index only spares runs that it covers. Its header names each by a digest of its checksum and place, the file's name has the header's digest, and each checked page repeats part of that.
Whatever doesn't fit is dropped, its runs are asked themselves, and it is built again. A new file is read back against a sum of its entries.

A lull trusts the leader's large runs, as its duplicates trust its table. A run that is wrong under a right checksum used to mislead only its own replica. Until the replicas have compared it, it can now mislead all, and then the recount corrects the bill.

## What is left

- A new leader with no index reads its runs through: at 15% and two months, 340 GB and about six minutes of a core. Its voids are slow meanwhile, and its clicks are not.
- Some reads remain on the loop, each of up to four pages: a listing of an id's verdicts, the notes that a `retract_if_found` asks for, a backfilled row, and a click that the filter of waiting voids passes.
- A lull is checked against each run in turn, which is the 2 µs at 460.

**Tests.** `RunIndexTest` damages, swaps and revives index files under seeded traffic. `LullsTest` holds a shard with lulls equal to one without. In the simulation, every other node treats all its runs as large.
