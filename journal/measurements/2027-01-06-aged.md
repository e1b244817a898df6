# A shard at five years

## The problem

[Checkpoints had stopped listing the folder](../decisions/2027-01-06-old-folders.md), but no five-year figure had been timed. Reading the code showed more that followed age:

| where | what it did at five years |
|---|---|
| A start | Listed 1.8 million names twice |
| A catch-up, or a start with one damaged file | Kept a map entry for each file, and parsed every day's manifest again in each round of a copy. A second damaged file had the whole archive read through before the replica served |
| Rebuilding a file that no replica has | Loaded the whole manifest and the whole listing |
| The control shard | Encoded all seals on its loop at each checkpoint |
| `status` and metrics | Paged through all seals after each start of a node, to find the first unsealed period |
| A ledger checkpoint | Encoded 1.9 MB on its loop |
| Deleting a replica | Held every path in a list |

## Making a past

| option | why not |
|---|---|
| Drive a real click replica through 913,000 segments | Each roll saves a checkpoint that names 31,000 locators |
| A real file for each name | 1.8 million inodes and 7 GB, and as much again for the cold links |
| **Real files for 64 days, and hard links of one file a day before** | Built: 48 s. The ledger and control shards are the real ones, driven without a log. The node recounts the last day itself, which checks the fabrication |

Hard links flatter whatever reads old files, since they share an inode and its pages. The ledger's runs claim 100 million entries each. Otherwise a
node would merge five years of tiny runs into a dozen, and the reads would look better than they are.

## Never listing the folder

| option | why not |
|---|---|
| A folder for each day | Moves every file of an old cluster, breaks relative cold links and the documented globs, and changes backups. The flat folder itself was no obstacle: the p99 was the same at both ages |
| List once, in the background | Still reads every name at each start, and races with the replica |
| A journal of created names | Needs a sync of its own for each file, and compaction |
| **An empty marker for each file that may yet be deleted** | Built. Nothing rests on a marker: a listed file is looked up by its name |

A folder without markers, from 0.2.0 or a restore, is read once. An ext4 folder without `large_dir` holds roughly 10 million such names by our arithmetic, which
is over twenty years. That was not tried.

## Seals in files

Every 32 seals become a file once 32 newer ones exist. Which seals are filed follows from the seals alone, so replicas' checkpoints stay equal. Invoice
numbers stay in memory, at 8 bytes a shard and day, or a list of 1,000 invoices would read 32 files. The control checkpoint is 55 kB at five years.

## Measured

One node with a 1 GB heap, unprimed, on a 32-core machine that was **busy** with other work (load 20 to 90). Single runs, so small differences mean nothing.

Before the changes above, with `--duration 30s --warm-up 15s`:

| | 3 days | 1,826 days |
|---|---|---|
| Confirmation p99 at 50,000/s, ms | 23.1 | 22.9 |
| Seal of 9,000 clicks, s | 0.55 | 0.64 |
| Live heap after the seals, MB | 25 | 83 |
| Start, s | 3.8 | 9.4 |
| A page of counts by minute; hour; day, ms | 6.9; 3.7; 3.2 | 6.5; 13.5; 139 |
| A page of invoices, ms | 5.4 | 27.6 |

The young cluster's pages by hour and by day, and its invoices, have 72, 4 and 3 rows. The old one's have 1,000.

## The rows that still missed

After those changes five rows missed. We profiled each with async-profiler, on one fabricated folder that we kept.

| row | what the profile showed | change |
|---|---|---|
| A page of 1,000 days | Of 70 ms of CPU, 25 opened and closed 2,000 runs, since a replica could keep only 625 open. 15 were reads, 11 decoding and 6 finding each row's step | One cache of open files for the process, and a first piece long enough to fill the page: about 35 ms of CPU. Four threads share that |
| 1,000 invoices | A quarter opened statements. Half the rest read the sum of earlier invoices | The same cache: 28 to 33 ms became 22 to 26. That sum is now worked back from the newest statement |
| Idle CPU | 28 points of 55 were the cold mover, since the scenario had just made ten days old. 18 were the scrubber, at 256 small files a second, mostly in system calls and waking threads | The scenario waits for the mover. Among many files a read counts as 1 MiB |
| Live heap | 16 MB were 128 answers of a view that was long gone, which only the next read would have dropped | A publish drops them |
| A start with a damaged file | It looked at 1.8 million files, twice each | Only a missing file has it look. A reader's suspect is traced to its day |

After all changes, with `--warm-up 10s --duration 20s`, at a load of about 30:

| | 3 days | 1,826 days | 1,826 days, before this section's changes | target |
|---|---|---|---|---|
| Confirmation p99 at 50,000/s, ms | 18.2 | 19.1 | | 1.25 times: met |
| Seal of 9,000 clicks, s | 0.56 | 0.88 | | 1.25 times: missed in this run |
| Live heap after the seals, MB | 26 | 61 | 76 | 1.25 times: missed |
| Start, s | 4.1 | 4.9 | | 10: met |
| A page of counts by minute; hour; day, ms | 8.2; 3.9; 2.8 | 6.4; 7.6; 23.2 | 60 to 84 by day | 20: missed by day |
| A page of invoices, ms | 5.0 | 17.6 | 39 to 45 | 20: met |
| Idle CPU, % of a core | 6.7 | 5.7 | 51 to 63 | |
| A nightly backup, s | 0.28 | 1.02 | | 1.25 times and 10 s: met |

By hand, at a load of 40 to 60, a start with a locator cut short took 7.8 s in place of 47. With the locator gone it took 39 s in place of 48.

### What follows what

The heap and the seal follow the 62 days that verdicts reach, and hardly the years before. The same reads and seven seals, one run each:

| days | 3 | 64 | 365 | 1,826 |
|---|---|---|---|---|
| Live heap, MB | 26 | 54 | 55 | 61 |
| Seal, s | 0.56 | 0.66 | 0.72 | 0.88 |

So the first 64 days add 28 MB, of which 17 are cached manifests and most of the rest 31,000 segments of the id index. Each later day adds about 4 kB: two runs,
a statement, a line of the archive, and the files that the long reads left open. The seals ran at different loads, so their trend is unproven. In the profile of an old cluster's
seal, the recount's time goes to DuckDB and to the waiting voids, and nothing walks the years. The scenario's jump of the clock also has the loop delete a day's
500 locators at once, about 90 ms, and the mover work beside it. A young cluster does neither.

A page by day follows the runs in its range and the advertiser's minutes in them: here 2,000 runs and 500,000 rows, all in the page cache. A page by minute has as many
windows and takes 6 ms, which is the floor. From a cold disk, 2,000 runs are 4,000 seeks or more, and nothing here changes that.

| also considered | why not |
|---|---|
| Caching 4 days of manifests in place of 64 | Tried: 37 MB in place of 54 at 64 days, which is still 1.4 times, and the seal took 0.80 s in place of 0.66. Each old void on another day would parse a manifest |
| Caching each run's sums by day | Helps only the second read of one advertiser, and is more derived state to check |
| A file of sums by day for each 32 days | The only design that makes the first read cheap on a cold disk. It is a new format for checkpoints, copies and the replicas' comparison. Not built |
| Counting every scrubbed read as 1 MiB | A replica with few files ends its pass in seconds and rests anyway, and would find damage 16 times later |
| Not looking at old files after a missing one either | What takes one file away may take many, and a replica should get them back before it serves |

### Under faults

Three nodes with 400 days were each killed and restarted in turn, while six threads read and checked pages by day and lists of invoices, and `load` sent a day of 77,000 attempts.
All 8,800 answers were right. `load` reported 8 clicks more than it had sent, which were the fabricated clicks of the open period. A first try failed its own check of the invoices,
which had assumed that no further day is sealed. One node reported a mend of 10 voids. A lone node without load or faults does the same: the fabricator writes no verdict histories.

### The scenario's own time

A folder gains or loses one name at a time, at about 27 µs. The hot, cold and backup folders are now filled side by side, in 54 s, and emptied so, in 64 s.
The run above printed its table after 5 minutes and ended after 6. It used to take 8 to 20.

## Wrong guesses

- We expected the flat folder to be the obstacle, and it wasn't.
- We blamed the idle CPU on the scrubber, and the heap on the 62 days. Half of the first was the mover, and a third of the second's excess was old answers.
- The first run of the CI test took 194 s. Its waiting voids made the recount and the export read 62 days of verdict files, 500 a day. Its last 64 days now have two segments each.

## Not done

- The live heap is not within 1.25 times of a cluster of three days, and a page of 1,000 days took 23 ms. We left short pages
  alone, since a program may take a page below its limit for the last.
- A start that meets a missing file still checks the size of every old file. So does one whose suspect no checkpoint names.
- A click checkpoint has a line a day, and a ledger checkpoint three: 2.8 MB (mostly 62 days of locators) and 1.9 MB at five years. Both are written off the loop.
