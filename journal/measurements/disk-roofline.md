# The disk's roofline, and what makes a log's sync slow

Three primed nodes on 10 cores of a quiet 32-core AMD EPYC virtual machine (family 25, model 1) share one disk: ext4 with `discard`. `experiments/disk_calls.c`
records each call on their files, and `disk_calls.py` sums the last 20 s. Plain and [recycled](../decisions/recycled-logs.md) logs alternated at 1.5 million attempts/s, three runs each,
all exact. Rows still had 39 bytes in the log.

## Bytes and syncs

Over all three nodes.

| file | bytes an attempt | syncs/s |
|---|---|---|
| Click logs, plain | 176, 176, 187 | 1,020 |
| Click logs, recycled | 125, 126, 130 | 1,050 |
| Archive | 95 | 54 |
| Locators | 19 | 29 |
| Ledger and control logs | 13 | 31 |
| Verdict runs | 8 | 14 |
| Ledger runs | 3 | 4 |
| Checkpoints and marks | Under 1 | 12 |
| Folders | | 100 with plain logs, 55 with recycled ones |
| **All** | **314 before, 263 now** | |

The plain logs' surplus is the zeros ahead of small syncs. At 1 million/s, on the development machine, they took 228 bytes.

Unpaced, nine writers of 512 KiB reached 904, 1,195 and 1,234 MB/s into fresh files, and 1,777, 1,655 and 2,121 over old ones. At 4 million/s the logs need 550 MB/s and the new files 500.
That is about 31% and 42% of this disk's time, **73% together, where plain logs would have needed 105%.** On separate machines each disk has a third of it.
Three copies of the log and of the archive are 84% of the bytes, so only shorter rows can save much more.

## Slow syncs

A click log's write and sync, in ms. The shares say how many of the slowest 1% had such a call under way for half their time, and in brackets how many of all.

| | plain | recycled |
|---|---|---|
| p50 | 1.0, 1.1, 1.8 | 0.8, 0.9, 0.9 |
| p99 | 7.7, 6.6, 9.9 | 3.4, 4.9, 5.0 |
| Longest | 13, 21, 25 | 10, 24, 39 |
| Deleting a click log's file | 43, 80, 79% (6 to 8) | None |
| A folder's sync | 31, 47, 57% (9 to 16) | 5, 7, 9% (5 to 7) |
| Writing the archive | 58, 34, 62% (23 to 40) | 20, 42, 41% (20 to 30) |
| Writing a ledger's or the control log | 15 to 23% where listed (3 to 4) | 15, 6, 16% (3 to 4) |
| Longest write of a mark, ms | 2.8, 2.5, 4.5 | 1.4, 3.8, 3.6 |

Deletions lay beside most of the slow syncs, and they are gone. Large files already reach the disk a mebibyte at a time, so the page cache has little to write back.
The longest syncs did not shrink. They came in runs in which the host kept the cores waiting, and were not traced further.

## The confirmations' tail

These runs show no gain in it: the p99 was 377, 40 and 259 ms with plain logs, and 44, 271 and 1,174 with recycled ones. The disk is not its cause, since no sync took over 39 ms, and no pause of the collector over 35.
Three of the four bad runs confirmed more than was offered, so they were still working off the backlog of a warm-up of only 20 s.

So the comparison was repeated on a fresh machine of that kind, with 33 s of warm-up, at 1.8 million/s. Rows had 31 bytes by then, and the two builds differed only in the gate. All runs were exact.

| | plain | recycled |
|---|---|---|
| **Confirmation p99, ms** | 95, 76, 129 | **27, 25, 75** |
| Confirmation p50, ms | 17.1, 17.3, 18.7 | 14.1, 13.6, 14.7 |
| CPU an attempt, µs | 3.44, 3.43, 3.51 | 3.33, 3.22, 3.19 |
| Log write and sync p99, ms | 18.6, 19.9, 23.0 | 3.6, 3.0, 10.1 |
| Click logs, bytes an attempt | 140 | 103 |
| All files, bytes an attempt | 282 | 245 |
| Gaps of over 25 ms between a click log's writes, in 24 s | 274, 289, 551 | 10, 7, 32 |
| Of those, beside a sync of over 5 ms | 95, 99, 98% | 10, 0, 88% |
| Beside a pause of the collector; 7% of any 30 ms are | 9, 5, 9% | 70, 86, 34% |

With plain logs the disk made the tail. In two of the three runs with recycled ones, what little is left is the collector's.
**The third still had slow syncs,** up to 73 ms, and 71% of the slowest lay beside writes of the archive, against 28% of all. Whether those writes caused them, or a slow spell of the host's disk delayed both, is not known.
Pacing the archive's writes is the next thing to try. In one plain run the trace also counted 32 bytes an attempt under no known kind of file, which was not explained and is left out above.

## Rolls that coincide

With 32 shards on heaps of 3 GB, the bound on a segment's bytes comes first, and it was the same for all shards. One run each at 250,000/s, on six cores of the busy development machine, for 45 s:

| | one bound | staggered |
|---|---|---|
| Locators written | 536 | 543 |
| The most in one second | 96 | 38 |
| Seconds in which any was written | 15 | 42 |
| Confirmation p50 / p99, ms | 32 / 1,132 | 24 / 323 |
