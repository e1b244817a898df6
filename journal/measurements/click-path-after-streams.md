# Where the time goes on the click path, after tickets and streams

**At 2.2 million attempts a second, an attempt takes 2.8 to 3.8 µs, against [an estimated limit](../decisions/why-not-four-million.md) of 1.16.** The profile is flat: no stage but the compilers has over 11%.
Streams took 50 to 160 ns off the copies. That is less than equal runs differ by, so **the totals show no gain.**

## Method

Three primed nodes had 10 cores of a quiet 32-core AMD EPYC virtual machine, and took the default traffic as plain JSON in requests of 100. Every run was exact in 300 advertisers.
**The data was in memory (tmpfs),** since that machine's disk slows to about 500 MB/s after some seconds, which is 2 million attempts. So these runs show the cores, and no disk.

The build was fd489eac with the two patches in `experiments/overload`. *Before* switches off streams, tickets and [a change to the pace of voids](../decisions/what-feeds-an-overload.md); it has the fix for [the second encoding](../bugs/replicas/2027-01-10-archive-encoded-twice.md).
The two alternated. In the first phase the beat changed between 10 and 20 ms every 2 s, and a sampling profiler ran.

```sh
DATA=/dev/shm COURSE=1 journal/experiments/overload/run.py LABEL 2.2:19:15:256:profile:toggle,3:4:12:700,9:9:16:700:profile [old=true]
```

## The stages

Nanoseconds an attempt, over all nodes. Each cell has the three runs in order.

| stage | before, 2.2 million/s | after, 2.2 million/s | after, offered 9 million/s |
|---|---|---|---|
| HTTP | 219, 212, 195 | 257, 288, 196 | 280, 319, 367 |
| Parse and pack | 277, 302, 278 | 292, 329, 264 | 259, 264, 291 |
| Answers and refusals | 192, 189, 173 | 207, 238, 177 | 274, 300, 342 |
| Peers and Raft | 302, 286, 271 | 362, 397, 275 | 392, 348, 363 |
| Waiting and waking | 187, 191, 186 | 173, 194, 162 | 274, 235, 227 |
| The logs | 74, 92, 81 | 117, 126, 91 | 123, 105, 111 |
| Lookups and proposing | 176, 178, 157 | 204, 227, 159 | 232, 210, 235 |
| Old retries | 39, 37, 37 | 58, 48, 36 | 193, 195, 165 |
| Apply | 187, 193, 182 | 232, 224, 170 | 195, 199, 213 |
| Locators and the id table | 214, 171, 160 | 220, 222, 141 | 145, 161, 175 |
| Write Parquet | 267, 168, 163 | 202, 196, 146 | 155, 163, 180 |
| **Copy files** | **312, 201, 194** | **150, 150, 115** | 145, 124, 153 |
| Check Parquet | 116, 123, 112 | 141, 136, 116 | 125, 114, 125 |
| **Verdicts** | 236, 216, 188 | 274, 265, 188 | **1,664, 1,216, 1,265** |
| The ledger and its merges | 148, 171, 109 | 245, 180, 150 | 231, 189, 227 |
| Dashboards | 33, 37, 28 | 44, 44, 31 | 51, 49, 47 |
| The compilers | 436, 428, 474 | 562, 585, 365 | 375, 347, 375 |
| The collector | 21, 26, 26 | 70, 42, 24 | 159, 216, 101 |
| All else | 30, 31, 33 | 72, 57, 27 | 59, 58, 50 |
| Of all that, in the kernel | 1,048, 749, 697 | 840, 881, 649 | 1,187, 1,081, 1,163 |
| **The whole phase, µs** | **3.42, 3.21, 2.97** | **3.64, 3.79, 2.78** | **5.00, 5.35, 4.38** |
| Cores of ten | 7.5, 7.1, 6.5 | 8.5, 8.5, 6.1 | 7.2, 7.5, 8.2 |
| Confirmation p50, ms | 21, 21, 19 | 30, 30, 19 | 19,612, 20,677, 18,776 |
| Confirmation p99, ms | 49, 44, 41 | 680, 227, 42 | 20,611, 21,496, 23,544 |

The stages are of 8 to 10 s within each phase.

**Two of the three runs after were worse than any before.** They confirmed 2.33 and 2.24 million a second, so they were still catching up on their warm-up, and nearly every stage was slower, the compilers too.
We did not trace whether the new code made them fall behind. In [the next phases](../decisions/what-feeds-an-overload.md#the-curve) the build after was the cheaper in four pairs of six.

## What stands in the way

| kind | share of the best run | what would cut it |
|---|---|---|
| Requests: HTTP, parsing and answers | 23% | Larger requests, or packed ones |
| Rounds: peers, waking and the logs | 19% | [A longer beat](../decisions/longer-beat-near-saturation.md) takes off about 130 ns |
| Each row: lookups, apply, locators and the table | 18% | |
| The archive: write, copy and check | 14% | |
| The compilers | 13% | Runs of minutes; these nodes were under 50 s old |
| Verdicts, 1% of the items | 7% | Reading a request's clicks in order |
| The ledger | 5% | |

## Against 0.4.1, on a quiet machine

732b362d and 09706def alternated, on disk. All runs were exact.

| case | 0.4.1 | 09706def |
|---|---|---|
| 250,000/s: CPU, µs | 12.56, 12.20, 11.38 | 12.24, 12.17, 10.92 |
| Its p99, ms | 12.3, 11.8, 11.3 | 11.5, 12.0, 11.2 |
| Routing, 4.4 million/s offered: million/s | 3.46, 3.34, 3.69 | 3.22, 3.01, 4.18 |
| Its CPU, µs | 2.66, 2.87, 2.50 | 2.42, 2.92, 1.90 |

So the top rate shows no gain, and a loss is not ruled out.
