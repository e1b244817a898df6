# Release 0.4.0: other traffic, many ids and single clicks

0.3.0 (b8b6c0a1) alternated with a build close to 184529b7 on a 32-core AMD EPYC virtual machine, by [`other_cases.py`](../experiments/other_cases.py). Every run was exact.
† Up to three clusters ran at once on one disk, so the tails are rough. The first four mixes ran beside a history of 1.6 million attempts/s.

| at 1 million/s † | 0.3.0: CPU, µs | 0.4.0: CPU, µs | 0.3.0: p99, ms | 0.4.0: p99, ms |
|---|---|---|---|---|
| The default | 5.9, 5.3, 6.0 | 4.7, 4.8, 5.5 | 49, 54, 68 | 43, 29, 30 |
| `--ids long` | 8.4, 7.9, 10.0 | 6.5, 7.0, 11.9 | 1,004, 1,346, 6,124 | 363, 3,717, 12,902 |
| `--viral 0 --skew 0` | 6.5, 6.5, 7.2 | 5.1, 4.7, 5.4 | 34, 50, 251 | 426, 30, 290 |
| `--late 0.5` | 5.2, 5.2, 5.8 | 4.5, 4.3, 4.6 | 34, 30, 32 | 21, 23, 25 |
| `--huge-advertiser 0.5` | 4.8, 5.1, 5.3 | 4.4, 4.6, 5.0 | 33, 44, 31 | 32, 28, 29 |
| `--tls` | 5.9, 5.2, 6.1 | 5.3, 5.9, 5.1 | 265, 37, 41 | 29, 54, 26 |
| `--nodes 5`, with five replicas | 8.8, 8.9, 8.7 | 9.0, 9.1, 8.5 | 201, 297, 174 | 96, 124, 164 |

Five replicas take 1.6 to 1.9 times the default's CPU, and so miss the target of 1.5. Long ids missed it in the third round, in which both releases fell behind, to 800,000 and 709,000/s. We suspect the shared disk.

| case † | figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `dedupe-state` at 250,000/s, over 200 million ids: a node is killed | Longest gap, ms | 362, 369, 370 | 204, 233, 201 |
| | p99 of those 40 s, ms | 59, 174, 75 | 72, 68, 62 |
| | Ready after its return, s | 4.5, 4.8, 6.1 | 5.4, 4.9, 5.6 |
| Then every second attempt is an old id, for 10 s | p99, ms | 41, 27, 2,527 | 25, 28, 45 |
| Both phases | CPU, µs | 14.5, 14.3, 16.7 | 15.7, 16.4, 16.5 |
| 25,000/s after 330 s | Cores | 0.88, 1.03, 0.95 | 1.07, 1.20, 1.27 |
| | p50, ms | 14.7, 15.1, 15.0 | 3.0, 3.4, 3.5 |
| | p99, ms | 29, 30, 30 | 6.8, 7.7, 7.4 |

## The viral ad is not what makes its scenario's tail

| 0.4.0, phases of 8 s after 10 s of warm-up | p99, ms |
|---|---|
| Cold | 54, 66, 99 |
| Hot | 13, 14, 14 |
| Cold again | 12, 12, 11 |
| Hot again | 11, 11, 11 |

Only the first phase is slow, and it has no viral ad. The nodes are then about 15 s old, and the scenario first asks for `/v1/health`. On a busy machine a primed node's first such request took 328 ms, and its second 38.
So `prime` now rehearses that request and `/metrics`. These runs had that change, and [76 to 87 ms](release-0.4.0-figures.md#hard-cases) came before it, so **its gain is not shown**.
A time limit of ours cut off 0.3.0's three runs of this scenario.

## One click a request

This is 4895d3e2, alone on another machine, with twenty cores for the generator. The host kept the cores waiting in the first round.

`--request-size 1 --connections 19000 --warm-up 25s --duration 10s`

| offered | figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| 100,000/s | p50, ms | 15, 14, 13 | 18, 6, 6 |
| | p99, ms | 31, 30, 28 | 257, 23, 13 |
| | CPU, µs | 49, 46, 44 | 67, 50, 45 |
| 300,000/s | Confirmed, thousands a second | 51, 153, 146 | 41, 107, 151 |
| | The nodes' cores | 3.1, 6.9, 6.1 | 2.4, 5.1, 6.0 |

The nodes had cores to spare, so the generator may be the limit. But at 40 µs a request, 300,000 would need twelve.
