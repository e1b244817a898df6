# The recount

## The problem

The recount must apply all the rules of counting again, from the raw files, at no more than 1 µs of CPU an attempt and in bounded memory.
The rules reach far back: a duplicate a day, a chain of duplicates without end, a void 60 days, and a retraction 60 more.

## Options

The first three are from the trials before the build, which knew only plain duplicates and voids.

| design | ns an attempt | built |
|---|---|---|
| `row_number()` over every id | 9,590 | trial |
| `arg_min` by id | 1,085 | trial |
| Find repeated hashes, compare those ids exactly, join | 600 | trial |
| Carry the live ids and open verdicts over from the previous recount | Would save two days of reading | no |
| Count everything as a click, and correct for the ids that repeat or have verdicts | see below | yes |

Carrying state over would make a period's result rest on a file that no auditor has, and needs a second path for when that file is lost.
So each recount starts from nothing. It gathers the rows of the suspect ids, asks what those rows need to be judged, reads those files,
and repeats until nothing new turns up. A void on a 40-day-old click reads about two days around that click, not 40.

One rule had to change for this. Whether a duplicate is a *conflict* depends on its click, and an id that is sent every day has a
chain back to the cluster's creation. Conflicts now look back 60 days.

## Finding the repeats

`RecountBenchmark` writes one shard's archive with the product's own writer. All figures are from a 32-core machine shared with eight
other builds, at loads from 10 to 260, so trust only large ratios. The day here has 67 million rows, and 84 million with its grace time;
8 threads, 1 GiB.

| search for repeated hashes | CPU | elapsed |
|---|---|---|
| A table of hashes, and `GROUP BY` for each range | 40 s | 5.5 s |
| A Bloom filter in Java, a hash at a time | 22 s | 13.7 s |
| **The same, a chunk at a time, with the cache misses overlapped** | 12 s | 5.0 s |

The table also spilled, and every range read all of it again, which grows with the square of the day. The filter takes 2 bytes an id and
only nominates: the judging compares the ids themselves. The losing statement was
`SELECT id_hash FROM hashes WHERE id_hash % ranges = range GROUP BY id_hash HAVING count(*) > 1 AND bool_or(billed)`.

## Where it stands

| case | CPU for each row of the day | elapsed |
|---|---|---|
| A cluster's first day, 67 million rows, 8 threads | 1.2 µs (0.96 µs for each row read) | 25 s |
| The same with a head start | 1.3 + 0.2 µs | 25 s before the cut, 3.3 s after |
| The fourth day of steady traffic, 20 million rows a day, 4 threads | 1.9 µs | 21 s |
| The same with a head start | 1.9 + 0.3 µs | 21 s before the cut, 2.8 s after |
| A first day of 20 million rows in 128 MiB | 1.5 µs | 35 s |

**The target of 1 µs is missed**, by about two times in steady traffic. The first version took 3.1 µs there. What is left is decoding: about
22 ns for an integer column and 60 ns for an id. A steady day reads the ids of 2.3 days once and all columns of 3.3 days once more, since
yesterday's voids must be shown matched or unmatched. Only carrying state over would remove that. A one-tenth day on three shards is the first
row, so it has room for the 60 s even with no head start.

## A second look

With archive format 2, at a load of 35 to 60, four threads, and files of 250,000 or 500,000 rows:

| ns of CPU for each row of the day | a first day of 24 million | a fourth day of 12 million |
|---|---|---|
| Proving positions | 25 | 40 |
| Finding suspects | 190 | 350 |
| Gathering their rows | 200 | 650 |
| Judging | 155 | 255 |
| Totals | 120 | 130 |
| SHA-256 and the rest | 110 | 300 |
| **All** | **800** | **1,720** |

An integer column now decodes in about 6 ns and an id in 70, and a steady day decodes the ids of 5.8 days. So a first day is within the
target and a steady one is not.

DuckDB can now call Java on a chunk of values. With the Bloom filter as such a function, the day before could be read once rather than twice.
But the call added 20 ns a row, and gathering through it took 153 ns against 140 for the join. At best it would save a twelfth, so it was not built.
Turning off the compression of DuckDB's tables, its work on the calling thread, and caching Parquet footers made no difference beyond the noise.

## Wrong guesses

- I took proving the positions gapless to be free. With `bitstring_agg` it cost 290 ns a row, and comparing with a generated range in SQL 200 ns.
  It is now a sum of scrambled positions, for about 50 ns. That is a check against bugs, with a chance near 2^-31 of missing one.
- The slice after the head start first cost 1.1 µs a row, since it searched the whole horizon for repeats. With so few billed rows, it is cheaper to
  suspect them all.
- Ranges of ids don't bound memory when one id is retried without end. With 8 million retries of one id in 128 MiB, the recount ran out of memory, which
  would have blocked the seal. I blamed the window functions, but it was the list of suspects, which held the hash 8 million times. The windows were the
  next problem: 371 s, against 18 s now that they order an id's days rather than its attempts.

## Checking it

`RecountPropertyTest` compares every window and count with a model that takes one row at a time. Its logs have their gaps on the borders of the rules and a
millisecond to either side, on New York's 23-hour and 25-hour days, with four grace times, random slices, and files of a single row. CI runs 12 seeds. This version passed 48, and earlier
ones 250 and 200.
