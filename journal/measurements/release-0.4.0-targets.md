# 0.4.0 against its targets

The method is in [the benchmarks](figures-that-left-the-manual.md#method), which have the same runs.

Against other systems, the target was twice ClickHouse's rate, at 1.8 µs an attempt. At 0.92 times that rate, it was **missed**.
With other traffic, the target was 1.5 times the default's CPU. **Five replicas missed it**, and so did long ids in one round.

| case | figure | 0.3.0 | 0.4.0 | target |
|---|---|---|---|---|
| 2 million/s | p99, ms | not run | 27, 34, 146 | 50 at 4 million/s: **missed** |
| 7 million/s offered | Confirmed, million/s | not run | 1.80, 1.70, 2.22 | 90% of the top rate: **missed**, at [68 to 77%](../decisions/longer-retry-after.md) |
| | p99 of a refusal, ms | not run | 89, 807, 664 | At once: **missed** |
| 250,000/s | CPU, µs | 9.8, 12.0, 11.5 | 9.2, 10.5, 11.4 | 4: **missed** |
| | p99, ms | 18.4, 19.5, 19.6 | 10.7, 11.9, 11.7 | 10: **missed** |
| | Freshness p99, s | 9.4, 9.2, 9.4 | 2.0, 2.0, 2.0 | 3: met |
| 25,000/s † | Cores, in the first minute | 1.30, 1.25, 1.33 | 1.64, 1.83, 1.76 | |
| | Cores, after five minutes | 0.88, 1.03, 0.95 | 1.07, 1.20, 1.27 | 0.45: **missed** |
| | p50, ms | 14.7, 15.0, 15.1 | 2.9, 3.3, 3.2 | 4: met |
| 50,000/s in small requests, just started † | CPU, µs | 54, 55, 55 | 63, 61, 56 | 20: **missed** |
| | p99, ms | 24.9, 24.9, 25.3 | 23.8, 14.7, 16.0 | 25: met |
| A node is killed at 250,000/s † | Longest gap, ms | 472, 475, 524 | 272, 334, 292 | 450: met |
| The same with 200 million ids † | Longest gap, ms | 362, 369, 370 | 204, 233, 201 | |
| One click a request, on 19,000 connections | p99 at 100,000/s, ms | 31, 30, 28 | 257, 23, 13 | |
| | Confirmed of 300,000/s, thousands | 51, 153, 146 | 41, 107, 151 | All, within 25 ms: **missed** |

These targets are **not shown to be met**, since this comparison left them out:

- A p99 of 25 ms while a day seals, and a seal for a third of 0.3.0's CPU.
- The gap after a kill with 300 million ids.
- At most 1.5 times the CPU with 63-bit ad ids and long sources.

The target of under 5% more CPU and p99 with `backup.url` is [**missed**](../../docs/backup.md#continuous-backups).
