# Reading files on all cores

`import` read, judged and submitted each row on one thread. On a busy machine a CSV row cost the command 9 µs of CPU, and the target was 2. The order must stay: the first copy of a click wins,
bad rows are named in order, and a file is safe to send again only if no copy has overtaken one that was given up.

Figures are µs a row: the difference between two files ten times apart, sent to one local node. `experiments/file_jobs.py` makes the runs.

## The first design gained time, and no CPU

One thread split the lines, all cores made the clicks, and one thread submitted them singly, as before. On a quiet machine, with eight cores for command and node, alternately:

| | CPU before | CPU after | elapsed before | elapsed after |
|---|---|---|---|---|
| CSV, 1 and 10 million rows | 3.8, 3.8, 4.4 | 4.4, 4.3, 3.6 | 3.1, 3.2, 3.6 | 1.4, 1.5, 1.3 |
| NDJSON, 0.5 and 5 million | 4.9, 4.7, 5.4 | 7.8, 7.4, 6.8 | 3.8, 3.6, 4.1 | 1.8, 1.8, 1.6 |
| Parquet, 1 and 10 million | | 5.4, 7.0, 5.8 | | 3.1, 3.5, 3.2 |
| `backfill`, 0.2 and 2 million | 12.8, 8.8, 11.0 | 6.2, 5.7, 5.2 | 11.8, 9.0, 10.1 | 2.2, 2.3, 1.9 |
| `backfill --apply` | 5.3, 7.2, 7.2 | 4.6, 5.5, 4.6 | 3.9, 6.0, 6.1 | 3.5, 3.8, 3.9 |

The wrong guess was that parsing is the cost. Each row's objects crossed cores three times, and in a profile the first touch of a value looked like its dearest check. The client's future, turn and room for each click were
over half of what was left.

## The second keeps a row on one core

| choice | instead of | why |
|---|---|---|
| The reading thread passes on all whole lines at hand as one string, if they have no quote, no backslash and no mention of the id's column | Cutting the file at guessed line ends | Only other lines can change how later ones are read, and one thread still splits those. No work is ever undone, and pipes and gzip need no other way |
| A core packs its chunk into one batch as it reads | Submitting each click | The sending thread sees only bytes and hashes |
| A click whose id may be in an unconfirmed chunk waits for all batches up to its own, and then goes singly (`OrderedClicks`) | Holding back its whole chunk | With 3% retries every chunk would wait a round trip for the one before |
| DuckDB reads Parquet, in chunks, and each value then meets the rules for text | Its rows through JDBC, which the first design used; or typed rules | One set of rules. Only timestamps have their own |
| Each thread has its own buffers for JSON | Jackson's shared pool | All threads took from it for each line. The gain was not timed |

The quiet machine was not at hand again. On four cores of a busy one, alternately, with 0.4 and 4 million rows of CSV:

| | before | after |
|---|---|---|
| CPU | 8.1, 10.8, 9.2 | 4.2, 4.6, 4.6 |
| Elapsed, beside other runs | 10.9, 21.3, 15.0 | 5.2, 6.9, 3.7 |

Parquet cost 4.1 there, between 2 and 20 million rows. NDJSON was not timed again. **The target of 2 µs of CPU is not met on that machine.** The same ratio would give about 2 on the quiet one, which is not measured. The manual's rates are those of the first design on the quiet machine.

In a profile of 4 million rows, a quarter of the CPU is the compiler, and a sixth the kernel, mostly for fresh pages of the heap. Huge pages and a small young generation changed nothing beyond the noise.
Most of the rest is a string and a cell for each value. Reading values from the bytes would save that, but needs a second copy of the rules for values.

A file whose values are all in quotes is still split by one thread. `--dry-run`, `void` and `credits send` read on one, since a row of the last two may depend on those above.

## Parquet

pyarrow's zoned nanoseconds failed at first, since DuckDB has no `isinf` for that type and the tests wrote none. Three traps are guarded: a query renames a column that is there twice, a cast rounds a timestamp where
text is cut off, and a decimal prints as `250.000`, which has two readings in CSV.
