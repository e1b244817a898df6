# The archive: who writes Parquet, and how

**Problem.** Every attempt must end in files that stock tools read, on a majority of disks, and the whole budget is 3 µs of
CPU an attempt over three replicas. In the first trials parquet-java's record writer alone took 860 to 1,320 ns a row.

Since then the files have become the rows' only copy, and the leader writes them: see [one-copy.md](one-copy.md). The
encoders are now [our own](2027-01-06-parquet-pages.md).

## Who writes

| option | CPU a row, three replicas | built |
|---|---|---|
| Every replica writes its own copy. No protocol at all, given equal bytes | 3 × 300 to 450 ns | no |
| The leader writes and the others copy | 300 to 450 ns, all on the node that is busiest already | no |
| **Voters take turns and the others copy** | 300 to 450 ns, plus two copies of 33 bytes | yes |
| Keep compact binary segments, and convert on export | 160 to 240 ns (trial), but every recount would convert too, and would no longer read what an auditor reads | no |

Two writers can meet: a leader changes, or a slow writer is given up on. A lease on the segment would need log entries and
could still be outlived by a paused process. Putting the content's hash into the name needs nothing: whichever listing is
applied first wins, and the loser's file is deleted. The price is that a file is built in memory (33 MB for a million rows)
before it has a name.

The bytes are also a function of the rows. That isn't needed for safety, but it lets a replica that can reach no copy write
the listed file again from its raw rows. A test pins the hash, so that a new zstd or encoder that changes it is noticed.

## How it is written

parquet-java's file writer needs Hadoop's classes to compile. We use its value encoders and its Thrift metadata classes, and
lay out pages, offset index and footer ourselves, in about 300 lines. DuckDB reads back every field in the tests.

One thread's CPU for 1,048,576 rows in memory, best of 7 interleaved runs of `ArchiveBenchmark` with its ids and settings
varied by hand. The machine had a load of about 40 on 32 cores, so differences under 15% mean little.

| design | random UUIDs | sequential ids | 110-character ids |
|---|---|---|---|
| parquet-java's record writer (trial, other rows) | 860–1,320 ns, 27–30 B | | |
| DuckDB's appender and COPY (trial, other rows) | 970–1,960 ns, 28–31 B | | |
| Column encoders, zstd 1 on every page (first version) | 367 ns, 32.7 B | 279 ns, 16.0 B | 515 ns, 36.2 B |
| zstd 3 | 437 ns, 32.6 B | 321 ns, 16.0 B | 765 ns, 37.3 B |
| zstd −1 | 342 ns, 50.3 B | 242 ns, 17.7 B | 560 ns, 53.9 B |
| No compression | 329 ns, 54.4 B | 196 ns, 34.4 B | 356 ns, 127.4 B |
| zstd 1 on text only | 389 ns, 33.0 B | 235 ns, 16.2 B | 431 ns, 36.4 B |
| **The same, with matches of at least 7 bytes and a 10-bit hash table** | 301 ns, 33.1 B | 234 ns, 16.3 B | 431 ns, 36.4 B |

In ordinary runs on that machine the chosen design took 420 to 480 ns. A profile of the first version gave zstd 37%, the
delta encoders 12%, turning packed UUIDs into text 8%, and SHA-256 6%.

Wrong guess: that the fastest zstd levels would be a cheap win. They turn off Huffman coding, which is all that helps on hex
digits, so files grew by half for almost no CPU. We aimed at 30 bytes a row and have 33. Dictionaries for ads and sources
would probably close that gap, but then no page could be read alone; not built.

## Reading one row

A verdict on a week-old click needs one row of one file. Pages have 1,024 rows and there is an offset index, so that is a
footer, 8 indexes and about 9 pages: 350 to 600 µs from a file that nothing has cached, much of it parsing Thrift. Rows asked
for together share that. A million scattered verdicts in 5 minutes then cost about 1.5 cores over the cluster, so there is
no cache of parsed indexes.

Parquet has checksums for page contents only. A flipped bit in the offset index could lead to another, sound page, so the
reader requires the pages to follow each other without a gap. A test flips every bit of a file in turn, and allows only the
right rows or a report of damage.

## What failed

- The verdict store swept up every file whose name began with `verdicts-`, the archive's too. The simulation's first run
  failed on that in 98 of 100 schedules.
- A slow writer could be overtaken by another's listing. The id index then dropped the raw rows that it was reading, and the
  write threw. The simulation met that 2 times in 1,000.
