# Retention: links to a cold disk, and a manifest by day

**Problem.** Nothing billed may be deleted, old files must leave the fast disk, and memory must not grow with history. The first
manifest was one list in memory and in every checkpoint, at an estimated 500 bytes a segment. At full scale, with 700 segments
a day per shard, that is 21 MB after 62 days, written again for every million rows.

## Moving files

| option | why not | built |
|---|---|---|
| A second folder that the file store also looks in | The recount, export, scrubber and catch-up open files by path, and each would have to learn of it | no |
| Move by a log entry, on all replicas at once | Where a file lies is no business of the log, and one full cold disk would hold up a shard | no |
| Cold files leave the checkpoint, and are fetched in the background after a rebuild | A new replica would vote before it has them. Replacing three nodes in a row would then lose billed data | no; it was the plan until that case came up |
| **Copy, check, and put a symbolic link in the file's place** | A rebuilt replica must copy its cold files before it votes | yes |

## Keeping checkpoints flat

A finished day's manifest becomes one file, a *checkpoint part*, which names that day's Parquet files. The checkpoint names
only the part, and catch-up, scrubbing and backup follow it. So every file is still needed by a checkpoint, and has the same
protection as before.

The first version closed a day only when a listing was applied or a checkpoint was taken. A rebuilt replica gets its files
after it has applied their listings, so its days stayed open for ten minutes. The test with real nodes showed it.

## A hundred days

`experiments/ninety_days.py`: three processes with 512 MB heaps, one shard of each kind, 24,000 clicks and 12 segments a day on
the manual clock, default retention. Node 1, after a full collection. Every sealed day was exact.

| day | live heap, MB | anonymous RSS, MB | open files | click checkpoint, KB | ledger, KB | control, KB | files hot | files cold |
|---|---|---|---|---|---|---|---|---|
| 10 | 28 | 515 | 241 | 41 | 6 | 9 | 277 | 0 |
| 30 | 48 | 727 | 516 | 65 | 15 | 26 | 797 | 0 |
| 60 | 46 | 774 | 926 | 102 | 30 | 51 | 1,579 | 0 |
| 70 | 56 | 797 | 973 | 106 | 35 | 60 | 1,650 | 96 |
| 80 | 66 | 820 | 995 | 107 | 41 | 68 | 1,662 | 226 |
| 90 | 59 | 811 | 1,009 | 109 | 44 | 76 | 1,666 | 356 |
| 100 | 52 | 840 | 1,026 | 111 | 49 | 85 | 1,678 | 486 |

Everything that grows by segment levels off at day 62, when the id index lets its oldest files go. The heap then shows no trend
within its noise. What still grows is by the day, not by the click: about 150 bytes in a click checkpoint, 470 in a ledger's
and 840 in the control shard's, which is half a megabyte a year.

Open files still rose by 2 a day. The whole run took about five minutes, and a file is closed only after five idle minutes or when a
replica has 1,024 open, so the count is bounded but this run doesn't show it falling. `NinetyDaysTest` holds the click checkpoint's
growth in the simulation.

RSS rose by 43 MB over the last 30 days, which looked like a leak. So we ran 150 days at 9f1d113, with the JVM's native memory tracking:

| day | 30 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| anonymous RSS, MB | 646 | 640 | 655 | 674 | 668 | 666 | 668 | 657 | 698 | 692 | 684 |
| of which the heap's touched pages | 354 | 360 | 366 | 366 | 366 | 366 | 366 | 366 | 374 | 376 | 376 |
| live heap | 20 | 21 | 21 | 21 | 21 | 22 | 22 | 22 | 22 | 22 | 22 |
| all that the JVM has committed | 727 | 731 | 730 | 731 | 731 | 731 | 732 | 732 | 735 | 735 | 734 |

From day 30 to 150 RSS rose 38 MB, in steps. Of that, 22 MB are pages of the fixed heap that a local node touches for the first time, and 7 MB
the JVM's own, mostly compiled code; both have a ceiling. The rest is smaller than the 20 to 40 MB by which neighbouring readings differ.
We found no leak, though the first run can't be taken apart in this way any more.

Not flat: the links and their directory entries, one per file for ever, and the time that a start or a scrub takes to visit them.
