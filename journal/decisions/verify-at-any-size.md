# `verify` in bounded memory, and the check after a seal

`verify` ran out of its default 2 GiB on a day of 50 million attempts, and took 5.7 µs an attempt with more. The goal was 500 million in the default, at 2 µs.

## Memory

The statement that failed sums a shard's changes into 2.6 million invoice lines. DuckDB can spill such a sum, but not reliably: on 2.0.1 it fitted in 2 GiB, and failed again in 256 MiB.

| option | |
|---|---|
| Always four parts (the prototype) | Passed that day. It scans four times where once would do, and fails on a wider day |
| Parts planned from the number of lines | Needs a figure for DuckDB's bytes a group, which changes with its release and its threads |
| **Split a statement into four when it runs out of room, and again** (`Database.inParts`) | Chosen. The failed try is wasted: in 256 MiB those sums took 37 s of CPU for 17 |
| Compare keyed digests, and no lines | Constant memory, and by estimate 0.3 µs cheaper. But a bill would be right only with high probability, and naming the wrong line needs the exact way too |

It is used by every statement of `verify` that groups or joins rows whose number grows with the day: the recount's lines, both comparisons, repeated lines, credit ids and the carried rows.
The recount itself already had passes. Sorts and the joins of invoices spill by themselves.

A small memory stands in for a large day. The day of 50 million passed in 256 MiB, with 7 times the scans of ids, and the carried rows' statements took 3 million rows in 128 MiB.
`LargeExportTest` has a million lines in 128 MiB, which 0.4.1 fails, also with the new DuckDB.

## Time

CPU seconds for the second day of the default traffic, 50 million attempts, on four cores of a busy machine. One run each; the old code had 6 GB.

| step | before | after | change |
|---|---|---|---|
| Digests of the rows | 49 | 21 | The driver made a native call and an array for each text. `TextVector` reads them where they lie |
| Summing lines | 19 | 17 | Four sums for six |
| Comparing lines and entries | 24 | 10 | A cast of `DECIMAL(38,0)` to an integer takes 250 ns, and there were several a row |
| The hash chain | 27 | Not timed by itself | Chunks in place of JDBC's rows, and that cast only for large costs |
| Finding and gathering repeats, in two days' files | 45 | 47 | |
| Totals, and sums by source | 16 | 18 | |
| Judging | 18 | 20 | |
| All, with the rest | 237 | 196 | Files are also hashed once, and no longer twice |

The same day on a quiet 32-core machine, old and new in turn. 0.4.1 had 8 GiB, and the new code its default, there 4 GiB.

| | 0.4.1 | now |
|---|---|---|
| Elapsed, s | 43.0, 41.7, 40.1 | 19.3, 18.6, 20.5 |
| CPU, s | 288, 283, 268 | 272, 272, 274 |

So it ends in under half the time, but **the CPU saved on four threads is lost again on 32: 5.4 µs an attempt, for 3.9.** Why was not profiled. The goal of 2 µs is missed.

**A pass at 500 million is not shown.** [`day.sh`](../experiments/large-days/day.sh) with 58,000 a second and five shards loaded 499.9 million in 338 s, sealed them in 205 and exported them in 153.
The run's own time limit then ended `verify` after about 80 s, with no error so far. By the small day it needs about 200.

- **`TextVector` reaches a private field of the driver**, and reads memory by the layout that DuckDB's C API documents. It checks the buffer's size, and a test reads every length. Gathering texts with `string_agg`
  needs no such thing, but would hold a file's ids in memory, and by estimate save only half as much.
- **The driver's chunked results end in silence at an error,** in 2.0.1 too. That would have called a sound export forged, so `streamChunks` counts the rows first.
- **The weights of minutes are now drawn for each run.** They were fixed and of 24 bits, so entries could have been moved between minutes to fit them.
- **Cores.** A thread needs 128 MiB, so the default now grows with the cores. The files' shapes, the invoices and stretches of the chain are checked side by side, each on a database of its own.
  The filter of seen ids had a lock, and has atomic words.

What stands in the way of 2 µs is the recount: it decodes the day's ids three times and the day before's twice, at 125 ns each before anything is done with them. Only notes that are made once for each file remove that.

## The check of verdicts after a seal

It judged 100 ids at a time, and each looked into every locator of three days by small reads: 850 ns an attempt, growing with voids × files. Now 30,000 ids share two sweeps,
and a locator joins the reads of buckets that are close. A sweep also hashed and sorted all its ids again for each segment, which would have become the largest cost; `Seekers` merges only the changes.

CPU of the node's query threads, which also make the statements and digests, over two days of 12.5 million attempts. Old and new in turn, on a busy machine:

| seed | 0.4.1, s | now, s |
|---|---|---|
| 2 | 18.4 | 6.1 |
| 3 | 17.6 | 5.9 |
| 4 | 15.7 | 5.4 |

- Two sweeps, and not one: the first finds the clicks at the voids' exact times, which spares reading all attempts of an id that has millions.
- A batch is bounded by the heap. A real shard has, by estimate, four or five a day. After a backfill, the search among its rows still goes 100 ids at a time.
- Counting a read-through locator as cheap for all searches made `SlowVoidsTest`'s searches end in fewer steps. Those wait in a request, so they keep their count, and the check has `wideStep`.
- Hashes are sorted with their signs, so buckets wrap in the middle. The first joining of reads missed that, and the comparison with a plain scan found it.

## A day of 500 million

`verify` passed 499.9 million attempts in its default memory, 4 GiB on 32 cores, in 121 s and 5.0 µs an attempt. That is one run, of `experiments/large-days/day.sh`. The load took 168 s, the seal 102 and the export 154.

## The hash chain was quadratic

Each stretch of 400,000 entries read all of its shard's entries twice, since the files are in order of key and not of publish. A real shard has 87 million, so 217 stretches:
at even 30 ns a row that is 13 µs an entry, more than all the rest. The days that had been timed were too small to show it.

One sort for each shard ran out of a thread's 128 MiB at 28 million rows. But the files hold each publish's entries in the order that was hashed, and each publish starts from a listed hash.
So `ChainCheck` reads them once with a digest open for every publish, and sorts nothing. Files in another order are now refused. The fixtures of every release still verify.

## What stands in the way of 2 µs

CPU seconds by statement before that change, for 12.5 million attempts on four cores of an overloaded machine. All took 92 s, and afterwards 60 to 89.

| step | s |
|---|---|
| Lines: summing, comparing, the invoices and their root | 19 |
| Finding repeats in two days' ids, and gathering their rows | 9 + 8 |
| Judging | 10 |
| The hash chain | 9 |
| Digests of the rows | 9 |
| Totals, sums by source, the files' borders and shapes | 9 |
| Outside statements: the start, compilers, hashes of files, opening databases | 14 |

No step has over a fifth. The quick recount's notes could replace about 30 s, but they need the nodes' indexes in place of carried rows, and `verify` would still be far above 2 µs. So it stays with the SQL alone.
`export --clicks` shares the search for repeats, and took 3.7 µs in the command there, against a goal of 3. Why 32 cores cost more than four is still not profiled.
