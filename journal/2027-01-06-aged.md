# A shard at five years

## The problem

[Checkpoints had stopped listing the folder](2027-01-06-old-folders.md), but no five-year figure had been timed. Reading the code showed more that followed age:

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

## Wrong guesses

- We expected the flat folder to be the obstacle, and it wasn't.
- The first run of the CI test took 194 s. Its waiting voids made the recount and the export read 62 days of verdict files, 500 a day. Its last 64 days now have two segments each.

## Not done

- The live heap is not within 1.25 times of a cluster of three days. Most of the difference is the 62 days that verdicts can reach: their segments and manifests.
- A page of counts by day sums every minute of its days, and opens two runs a day. Sums by day in the runs, or pages that end early, would bound it. We left short pages
  alone, since a program may take a page below its limit for the last.
- A start that meets a missing or damaged file still checks the size of every old file.
- A click checkpoint has a line a day, and a ledger checkpoint three: 2.8 MB (mostly 62 days of locators) and 1.9 MB at five years. Both are written off the loop.
