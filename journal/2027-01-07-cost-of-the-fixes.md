# What the fixes cost

The fixes on the click's path were timed together, and not each by itself: the second check of a token, the probes between nodes, the counters of a replica's loop, and the client's
window. Each build alternated with 62b83da on an idle machine, three runs each, by the method of [the benchmarks](../docs/benchmarks.md). All totals were exact.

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
