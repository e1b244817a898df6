# One copy of the rows

## The problem

In 0.1.0 each replica wrote every attempt three times: 45 bytes to the log, 40 to a rows file and its locator, and 33 to
Parquet. At a million attempts a second, the kernel's `write` for the last two took 7% of all CPU, and a click took 74 bytes
of disk in its first day, against a target of 70.

We first took the device for the limit, at 750 MB/s. It was memory. This VM hands free pages back to its host after 2 s, so new page
cache must be faulted in again:

| 512 MB, synced every 4 MiB | CPU a byte | MB/s |
|---|---|---|
| Through the page cache, into pages that were just freed | 0.32 to 0.39 ns | 720 to 1,110 |
| Through the page cache, in writes of 2 MiB, which take fresh pages | 3.3 ns | 230 |
| Direct I/O | 0.14 ns | 1,380 |

## Parquet at once, or binary segments converted later

[`SegmentForms`](../experiments/SegmentForms.java) writes a million rows both ways on the real disk, and reads single rows back. The
binary form is the log's own packed rows in a checked file, the cheapest that there can be. Three rounds, at a load of 33 on 32 cores:

| | Parquet | binary |
|---|---|---|
| Writing, CPU a row | 244 to 289 ns | 27 to 30 ns |
| Bytes a row | 32.3 | 39.4 |
| An id, cached | 10 to 13 µs | 3 µs |
| A click's fields, cached | 14 to 18 µs | in the same read |
| An id, cold | 120 to 240 µs | 80 to 110 µs |
| A click's fields, cold | 350 to 550 µs | in the same read |

The totals below are arithmetic on those figures and on a profile at a million attempts a second, in which the two copies of a
Parquet file took 60 ns. They are for three replicas, and leave out the locator, which every design needs.

| design | CPU an attempt | bytes written on a replica | disk in the horizon | built |
|---|---|---|---|---|
| Rows files and Parquet | 0.7 µs, as profiled | 66 | 66 | 0.1.0 |
| Binary on every replica, converted once before the recount | 0.085 µs at once, and 0.32 later | 72 | 39, then 32 | no |
| Binary only, converted for each recount and export | 0.085 µs, and 0.26 for each of the 3.3 days that a recount reads | 39 | 39, and for ever | no |
| **Parquet only** | 0.32 µs, and 0.05 to 0.08 for lookups | 32 | 32 | yes |

Converting later costs about the same in all, and moves three quarters of it out of the peak. That would flatter a benchmark that
ends before the conversion, and a rate with a growing backlog doesn't count. It would also leave the newest day unreadable to stock
tools, and keep two formats alive. Parquet only is the smallest design, and its price is the slower lookup. That is bearable because
only the leader looks up, retries of the last seconds are answered from memory, and voids are looked up off the loop.

Two more were rejected on paper. Keeping the log as the rows file writes nothing, but takes 84 bytes in the horizon and differs
between replicas. Storing UUIDs as 16 raw bytes would make an id one small read, but changes a column's type from file to file.

## What had to change

- **A duplicate no longer carries its click.** The locator already says which segment had the id before, so a void follows those
  moves back to the click. No side file was needed, and the locator's format stayed. An id that is repeated in every segment costs its
  void one locator read for each, for at most 62 days of segments.
- **The checkpoint waits for the archive**, about a second. Naming a replica's own unlisted files would have avoided the wait, but then
  deleting a losing writer's file would have depended on checkpoints too.
- **Reading a row had to get cheap.** It took 350 to 600 µs, mostly in Thrift and in parquet-java's unpacking of whole pages.

| step, on a store in memory | an id | a click's fields |
|---|---|---|
| Cached page indexes, a reused decompressor, and 256 ids in a page | 8.6 µs | 31 µs |
| Summing deltas only up to the row | 9 µs | 7.5 µs |

Short pages cost 0.9 bytes a row. They also cost DuckDB about 20 ns an id, since it spends some 6 µs on setting up zstd for each
page. A dictionary for sources won back 1.6 bytes at about equal CPU. The writer's profile is now flat: zstd 13%, the dictionary 11%,
SHA-256 8%, and the rest in delta encoders and copying. A dictionary of our own, with no object for each value, gave the same
bytes and took 13%, so the library's stayed.

## Stalls

At 250,000 a second, the p99 of five seconds was 16 to 19 ms, but 33 to 131 ms when segments rolled. All shards roll together, so
three Parquet files, six copies and nine locators reach the one disk at once. [`disk_turns.py`](../experiments/disk_turns.py) writes that
pattern beside a log. Three runs each:

| background writes | log's sync, median | longest | all files written in |
|---|---|---|---|
| Synced every 4 MiB, as in 0.1.0 | 16 to 26 ms | 27 to 43 ms | 0.20 to 0.33 s |
| Synced every 1 MiB | 2 to 3 ms | 25 to 59 ms | 0.25 to 0.27 s |
| The same, with 10 ms of sleep after each piece, and copies in 512 KiB | 2 ms | 14 to 26 ms | 0.80 to 0.86 s |
| **One piece of 1 MiB at a time on each node** | 3 to 4 ms | 7 to 15 ms | 0.25 to 0.30 s |
| The same with 512 KiB | 1 to 3 ms | 4 to 15 ms | 0.30 to 0.50 s |

Taking turns needs no rate, so it suits any disk and any load.

Sealing is another matter. With `bench --rate 250000 --seal-after`, on cold nodes and a busy machine, the five seconds after the cut had a p99 of
116 ms, or 71 ms with `recount.threads=2`; one run each. No pause of the collector passed 22 ms. We did not separate the recount from
the compiler, the loading of DuckDB and the ledger's own sums. A thread that woke beside busy ones was late by 1.6 to 3.9 ms at the 99th
percentile if those ran at nice 10, and by 0.2 ms at nice 19. The recount stays at 10, since at 19 a saturated node would all but stop sealing.

## What it costs, and what went wrong

- A new leader's files are not in its page cache, so its old lookups are cold for a while.
- A Parquet file that is damaged on every replica now hurts dedupe as well as the recount.
- The footprint after the horizon is still over its target of 40. A single node that took 12.9 million attempts held 32.3 bytes of
  Parquet for each, 6.3 of locators, 0.8 of verdicts' histories and 3.0 of ledger. zstd on plain ads and advertisers saved 1.3
  bytes when DuckDB wrote the same rows, but would put two more decompressions into every void.
- Writing on the loop whenever a fourth segment waited was too eager: with small segments every node wrote its own files. The bound is
  now in bytes too.
- The simulation found that a segment which a replica had only written, and that was not yet listed, could be forgotten after a jump of 62 days.
