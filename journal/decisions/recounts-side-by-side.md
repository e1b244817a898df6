# A grown cluster recounts side by side

## The problem

Thirty grown machines [sealed half a day in 424 s](../measurements/separate-machines.md). A shard's number chose its replica, siblings share their nodes, and a node runs one recount at a time.
So some nodes ran three in turn, each on half the cores of an idle machine.

## Where a recount's time goes

One run of `RecountBenchmark`, on a first day of 33 million rows with two threads, took 34 s and 70 s of CPU. The separate machines needed 145 s for as many rows, and that gap was not explained.

| step | CPU, s |
|---|---|
| The digests of the rows, with a native call for each text | 23 |
| Finding suspects | 9 |
| Gathering their rows | 8 |
| Looking for duplicates that another period bills | 7 |
| Totals, and sums by source | 7 |
| Judging, hashing files and the rest | 16 |

## What was tried

| change | result | kept |
|---|---|---|
| Match shards to nodes by the code that evens out the leads | One recount a node on thirty machines | yes |
| A recount with no head start takes the spare cores | Four threads for two, on an idle 4-core node. Its gain was not timed alone | yes |
| Code a text without copying it | Lost in the noise | yes |
| Code the sources in a function of their own, which DuckDB might call once for each word of a dictionary | 17.4 s of CPU against 16.0, for 20 million rows | no |
| Let the files' statistics rule out duplicates of other periods | That step fell to 0.2 s. But it then skips the file that `PeriodRecountTest` damages for each statement in turn, and that test failed | no |

## A head start thrown away

A full day with a grace of four minutes then had 29 shards done 31 s after the cut, and was sealed at 118 s. The last shard had been moved to another node, which began afresh.
The likely cause is that 5 s of waiting for the last segment's listing counted as a failure, though no other replica has that sooner. That wait may now last 30 s. [The next such day](../measurements/growing-to-thirty.md) was sealed within 55 s.
