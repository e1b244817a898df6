# The seal and the jobs at two sizes, against their targets

A short job is mostly the JVM's start and compilers. So each figure is given twice: *whole*, for the larger size, and *further*, which is the difference between two sizes ten times apart.
A real day should cost about the second, if its files are as quick to read. These were all in the page cache, on one node with one click shard.

## On a 32-core machine of their own

[`rows.sh`](../experiments/large-days/rows.sh) ran 0.4.1 and 0.5.0 in turn, three times, from the same stopped clusters with days of 25 and 2.5 million attempts. Four lanes ran at once, each with command and node on 8 of the 32 virtual cores.
The figures are µs of CPU an attempt or a row. * marks the first round, in which the host kept the cores waiting for 115 to 232 s. The script's limit of 200 s cost 0.4.1 its large day in that round, and its large `--ledger-only` in all.

| job | 0.4.1, further | now, further | now, whole | target |
|---|---|---|---|---|
| `verify` | 4.3, 3.7 | 3.6*, 2.6, 2.5 | 4.6*, 3.6, 3.5 | 2: **missed** |
| `export --ledger-only`, with the node | Whole, on the small day: 30*, 17, 18 | 1.4*, 1.2, 1.2 | 2.8*, 2.5, 2.6 | 1: **missed** |
| The same, the command alone | | 1.0*, 0.9, 1.1 | 1.5*, 1.4, 1.5 | |
| `export --clicks`, with the node | | 3.5*, 2.6, 2.3 | 4.0*, 3.1, 2.9 | 3: met in the two quiet rounds by the further cost, and in one by the whole |
| `export`, with the node | 2.3, 2.8 | 1.4*, 1.1, 1.0 | 2.0*, 1.7, 1.6 | |
| `import` of 10 and 1 million rows of CSV, the command alone | 5.8*, 4.7, 4.9 | 5.8*, 3.0, 3.9 | 6.6*, 3.8, 4.7 | 2: **missed** |
| `backfill --apply` of 2 and 0.2 million after those imports, with the node | 49*, 25, 26 | 19*, 15, 29 | 28*, 23, 35 | 20 among 500 million, which [only the search](../decisions/backfill-at-real-size.md#the-search) was timed with |
| A rule's preview over 12.6 million, the queries' CPU: a limit that 301 clicks pass | Whole: 1.4, 1.6 | | 0.66*, 0.34, 0.31 | 0.3: **missed** narrowly |
| A limit that 433,150 pass | Whole: 4.9, 4.4 | | 2.3*, 2.1, 1.9 | 0.3: **missed** |

| elapsed, s | 0.4.1 | now | now, a tenth |
|---|---|---|---|
| `verify` | 33.5, 29.7 | 21.1*, 15.7, 15.3 | 8.3*, 7.2, 7.5 |
| `export --ledger-only` | A tenth: 55*, 28, 29 | 10.7*, 9.1, 9.6 | 6.6*, 5.3, 5.5 |
| `export --clicks` | | 21.0*, 16.2, 14.8 | 7.8*, 5.5, 5.3 |
| `export` | 24.3, 27.0 | 9.0*, 6.9, 6.5 | 3.1*, 3.3, 3.2 |
| `import` | 67*, 45, 45 | 18.4*, 10.1, 11.2 | 10.7*, 3.2, 3.3 |
| `periods`, three times a round; the target is 0.5: **missed** | 2.0 to 2.4*, 1.7 to 2.0, 1.7 to 1.9 | 1.0 to 1.2*, 0.7 to 0.9, 0.8 to 1.1 | |

Nothing was profiled again. What stands in the way is on each job's page: [`verify`](../decisions/verify-at-any-size.md#what-stands-in-the-way-of-2-µs), [`--ledger-only`](../decisions/bulk-data-as-columns.md#measured),
[`import`](../decisions/reading-files-on-all-cores.md#the-second-keeps-a-row-on-one-core), [previews](../decisions/previews-at-real-size.md#left) and [the start](../decisions/start-of-a-command.md).
We had guessed that `import` would reach 2 µs on a quiet machine. It doesn't.

## A third day's seal

**The runs above did not time the quick recount,** since the script had left out `upgrade finish`. By the SQL alone, 25 million attempts took 150 and 149 s of CPU, against 0.4.1's 196 and 201.

So `rows.py` ran again on four cores of a busy machine, in turn, with days of 12.5 and 1.25 million. It counts all the node's CPU from its start's end until it is idle after the seal.
That includes the notes of the day before, and whatever a restart repeats. Both releases sealed the same cost, with no adjustment.

| | 0.4.1 | now |
|---|---|---|
| CPU of the large day, s | 91.0, 90.4, 88.7 | 48.4, 45.4, 45.3 |
| Of the small one | 20.1, 22.9, 21.4 | 23.8, 24.7, 22.4 |
| Whole, µs | 7.3, 7.2, 7.1 | 3.9, 3.6, 3.6 |
| **Further, µs** | 6.3, 6.0, 6.0 | **2.2, 1.8, 2.0** |
| From the cut to the seal, s | 17.7, 17.2, 16.7 | 2.7, 2.2, 2.1 |

**The target of 1.5 is missed.** Of the large day's CPU, 34 s came before the cut, 7 to 9 until the seal and 4 to 5 after it. The compilers had 12 of all that. [The recount's profile](../decisions/recount-as-files-land.md#measured) is flat.
With three replicas, two do the recount.

## The other commands and routes

One run each, on those four cores. A cell is elapsed seconds, and then the CPU seconds of the command + the nodes.

| [`day.sh`](../experiments/large-days/day.sh) with `JOBS`, on one node | 1.25 million a day | 12.5 million |
|---|---|---|
| `feed` | 3.7: 4.7 + 5.1 | 19.3: 19.9 + 16.4 |
| `clicks` of the largest ad | 1.3: 2.9 + 1.5 | 3.8: 4.5 + 7.5 |
| `backup` of two days; again | 12.6: 11.9 + 7.2; 3.2 | 20.2: 14.8 + 8.6; 3.8 |
| `restore` | 3.6: 7.2 | 5.9: 8.3 |
| `spend` | 1.8: 2.4 + 1.9 | 3.0: 3.2 + 4.8 |
| `invoice export`; with lines | 2.2; 1.4 | 2.9; 3.4 |
| `status`, `periods`, `counts`, `sources`, `explain invoice`, and `invoice show`, `print` and `changes` | 0.7 to 1.1 | 0.6 to 1.3 |
| `statements.csv`; `journal.csv`; a running total | 1.4; 0.20; 0.08 | 1.9; 0.42; 0.21 |
| 21 other routes, one page each | 0.02 to 0.10 | 0.01 to 0.11 |

The advertiser was the viral ad's, which has few ads. The first page of raw clicks for an ad that has none took 0.5 s on the large day. `export --open` met an empty day, so it is still not timed.

| [`jobs.py`](../experiments/jobs.py), on three nodes, with exact totals | 200,000 clicks | 2 million |
|---|---|---|
| `import`; again | 6.1: 7 + 14; 5.1 | 18.1: 15 + 54; 16.4 |
| `void --preview` of one in 160 | 1.8: 2.3 + 3.1 | 3.2: 4.4 + 6.1 |
| `void` of one in 20 | 3.8: 4 + 9 | 12.8: 9 + 38 |
| `credits send` of as many; `credits list` | 2.2; 1.3 | 3.2; 3.7 |
| Six kinds of reads, the medians in ms | 4 to 14 | 3 to 11 |

No job took over five and a half times as long for ten times the data, so none was changed. The longest for a real day are `import` and `feed`, at about an hour each.
