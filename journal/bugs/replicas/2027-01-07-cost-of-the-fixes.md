# What the fixes cost

The fixes on the click's path were timed together, and not each by itself: the second check of a token, the probes between nodes, the counters of a replica's loop, and the client's
window. Each build alternated with 62b83da on an idle machine, three runs each, by the method of [the benchmarks](../../../docs/benchmarks.md). All totals were exact.

| offered | | 62b83da | with the fixes | build |
|---|---|---|---|---|
| 1.5 million/s | p99, ms | 31.9, 31.3, 31.3 | 34.9, 36.8, 41.4 | a9ff2bc |
| | CPU, µs | 4.26, 4.08, 3.88 | 4.79, 4.30, 4.03 | |
| 3.6 million/s | Confirmed, million/s | 2.08, 2.30, 2.74 | 2.25, 2.62, 2.11 | 178f4b8 |

The p99 is worse in every run, and the CPU in every pair. The saturated rates overlap. I did not trace which fix costs most.

Not timed: a failover, a seal under load now that the recount has the ordinary priority, and seven or nine replicas.

An earlier comparison, of 0.2.0 with 3f74d99, gave p99s of 74, 134 and 65 ms against 27, 29 and 26, and saturated rates of 2.49, 2.64 and 2.71 million a second against 2.40, 2.85 and 2.46.

## With the later fixes

8ad7075c, which has forks, held checkpoints and the turns of verdicts, alternated with 62b83da at 1.5 million a second. Every run was exact. The host kept the cores waiting for 26 and 35 s in the
first two runs of 62b83da, so no difference can be read from these. Saturation, a failover and a seal were not timed.

| | 62b83da | 8ad7075c |
|---|---|---|
| p99, ms | 283, 88, 36 | 45, 29, 69 |
| CPU, µs | 4.82, 4.65, 4.07 | 4.71, 4.01, 4.47 |

## For release 0.3.0

Every run below was exact. [The table](../../measurements/after-the-new-loops.md#030-against-format-version-1) is against 62b83da: of e6fa8e59 on a quiet host, and of a38a3a5f at 250,000 a second. The rest of a38a3a5f's series, in which the host disturbed three runs:

| offered | | 62b83da | a38a3a5f |
|---|---|---|---|
| 1.5 million/s | p99, ms | 28, 33, 301 | 26, 45, 40 |
| | CPU, µs | 4.3, 3.5, 5.5 | 4.0, 4.7, 4.7 |
| 3.6 million/s | Confirmed, million/s | 2.06, 3.42, 1.91 | 2.40, 2.37, 1.91 |

885922f9 against 62b83da, on other traffic:

| options | | 62b83da | 885922f9 |
|---|---|---|---|
| 250,000/s, `--reads 5000 --huge-advertiser 0.2` | CPU, µs | 15.2, 17.0, 14.2 | 16.3, 18.3, 16.5 |
| | p99, ms | 18, 20, 18 | 19, 19, 19 |
| 250,000/s, `--verdict-rate 50000` | CPU, µs | 13.9, 13.8, 13.9 | 16.4, 15.6, 16.6 |
| | p99, ms | 26, 36, 26 | 30, 28, 28 |
| 1 million/s, `--ids long` | CPU, µs | 7.2, 6.7, 6.0 | 7.1, 6.7, 6.5 |
| | p99, ms | 160, 191, 89 | 80, 70, 162 |
| 1 million/s, `--tls --late 0.5 --retries 0.3` | CPU, µs | 5.9, 6.0, 5.4 | 6.8, 6.5, 6.3 |
| | p99, ms | 29, 30, 27 | 31, 29, 30 |

The fixes of the router and of hung work, by themselves:

| offered | | 885922f9 | 18c1455e |
|---|---|---|---|
| 1.5 million/s | p99, ms | 43, 30, 463 | 36, 39, 36 |
| | CPU, µs | 4.9, 4.2, 5.3 | 4.1, 4.4, 4.0 |
| 3.6 million/s | Confirmed, million/s | 2.17, 2.16, 2.07 | 2.39, 2.29, 2.50 |

d48bceb2 was timed on a crowded host, which kept the cores waiting for 17, 287 and 196 s in the old build's runs, and for 620, 303 and 166 s in the new one's. So these show exactness, and little of speed.

| offered | | 62b83da | d48bceb2 |
|---|---|---|---|
| 1.5 million/s | p99, ms | 28, 155, 96 | 11,395 (fell behind), 66, 52 |
| | CPU, µs | 3.8, 4.9, 5.8 | 6.6, 4.9, 4.8 |
| 3.6 million/s | Confirmed, million/s | 2.63, 0.80, 1.03 | 0.86, 1.05, 0.77 |
| 250,000/s and a kill | Longest gap, ms | 473, 450, 456 | 479, 421, 449 |
| | CPU, µs | 16.0, 18.8, 19.2 | 19.8, 20.1, 21.4 |
| 250,000/s and a seal | p99, ms | 48, 239, 33 | 734, 62, 95 |
| | CPU, µs | 23.3, 24.0, 24.6 | 30.5, 29.3, 33.2 |
