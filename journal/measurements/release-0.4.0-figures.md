# The figures of release 0.4.0, against its targets

[The benchmarks](figures-that-left-the-manual.md#method) have the commands. 0.3.0 is b8b6c0a1. Every run of clickledger and ClickHouse was exact.

## Saturated

| machine | system | offered, million/s | confirmed | CPU, µs |
|---|---|---|---|---|
| A | e7262a79 | 4.6 | 3.14, 3.08, 2.84 | 3.0, 3.1, 3.4 |
| A | The baseline, 17506a5, with even arrivals | 2.0 | 1.06, 1.29, 1.35 | 8.9, 7.4, 7.1 |
| A | ClickHouse | 3.4 | 3.22, 3.35, 3.30 | 3.1, 3.0, 3.0 |
| A | Kafka and Flink | 1.3 | 1.15, failed, failed | 8.4 |
| B | 716be1f2 | 4.2 | 2.93, 2.63, 2.83 | 3.2, 3.6, 3.4 |
| B | 0.3.0 | 3.4 | 1.47, 2.08, 2.48 | 6.4, 4.6, 3.9 |
| B | ClickHouse | 4.2 | 3.06, 3.04, 3.18 | 3.3, 3.3, 3.1 |
| B | Kafka and Flink | 1.3 | 1.03, 1.13 | 9.3, 8.4 |

- On A, ClickHouse took nearly all that it was offered, so B offered more. It ran for 21 to 28 s, and ended with 460 to 720 parts.
- Kafka's gateway reads advertiser ids as 32 bits, and refuses the traffic of seeds above 2,147. That is the likely cause of the two failed runs. B used smaller seeds.
- The host kept the cores waiting most in 0.3.0's first round. The warm-up of 24 s may also cost 0.3.0 more than its successor, since it did 2.1 to 2.6 million [after longer ones](after-the-new-loops.md).
- The highest rate within a p99 of 50 ms was not searched for. Each build ran at about 70% of its first saturated rate. For 0.3.0 that was only 1 million/s, with p99s of 22, 27 and 23 ms, so no ratio follows.

## Targets

| case | figure | 0.3.0 | 0.4.0 | target |
|---|---|---|---|---|
| 2 million/s | p99, ms | not run | 27, 34, 146 | 50 at 4 million/s: **missed** |
| 7 million/s offered | Confirmed, million/s | not run | 1.77 | 90% of the top rate: **missed**, at 63% |
| | p99 of a refusal, ms | not run | 245 | At once: **missed** |
| 250,000/s | CPU, µs | 9.8, 12.0, 11.5 | 9.2, 10.5, 11.4 | 4: **missed** |
| | p99, ms | 18.4, 19.5, 19.6 | 10.7, 11.9, 11.7 | 10: **missed** |
| | Freshness p99, s | 9.4, 9.2, 9.4 | 2.0, 2.0, 2.0 | 3: met |
| 25,000/s † | Cores | 1.30, 1.25, 1.33 | 1.64, 1.83, 1.76 | 0.45: **missed** |
| | p50, ms | 14.7, 15.0, 15.1 | 2.9, 3.3, 3.2 | 4: met |
| 50,000/s in small requests, just started † | CPU, µs | 54, 55, 55 | 63, 61, 56 | 20: **missed** |
| | p99, ms | 24.9, 24.9, 25.3 | 23.8, 14.7, 16.0 | 25: met |
| A node is killed at 250,000/s † | Longest gap, ms | 472, 475, 524 | 272, 334, 292 | 450: met |

Rows with † are of 9d0fe6a3 on a third machine, beside a second cluster. The others are of 716be1f2 on B. **At 25,000/s this release takes a third more CPU than 0.3.0.**

## Hard cases

| [scenario](../../docs/load.md#the-traffic) † | figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `viral-ad` | Busiest ledger shard over the mean | 1.25, 1.14, 1.13 | 1.07, 1.06, 1.08 |
| | Longest lag of a ledger shard, s | 9.3, 9.9, 9.7 | 2.4, 2.5, 2.2 |
| | Longest checkpoint, ms | 259, 263, 264 | 437, 402, 403 |
| | p99, ms | 57, 62, 71 | 83, 87, 76 |
| `idle-and-storm` | Longest lag of the watermark while idle, s | 9.6, 9.6, 9.5 | 1.6, 2.0, 2.1 |
| | The same in and after the storm, s | 27.6, 27.5, 27.6 | 2.1, 1.6, 2.0 |
| | p99, ms | 22, 20, 182 | 16, 18, 18 |

Each figure is that of the scenario's worst phase.

## A day's jobs

One run with 4 million clicks and unprimed nodes, **on a machine overloaded by other work**, so the times are rough. The clicks have 63-bit ad ids and no order in time.
The totals were exact. No job has a target.

| command | input | time, s | CPU of the command, s | of the nodes, s |
|---|---|---|---|---|
| `import` | 640 MB of CSV | 28 | 37 | 130 |
| `void` | 200,000 rows | 18 | 21 | 53 |
| `void --preview` | 25,000 rows | 40 | 25 | 136 |
| `credits send` | 200,000 rows | 6 | 11 | 11 |
| `feed` | 2.9 million entries, before it fetched ahead | 43 | 27 | 43 |
| `spend` | The day | 7 | 8 | 6 |
| `sources` | The day | 4 | 5 | 4 |
| `export` | 360 MB | 20 | 26 | 21 |
| `verify` | That export | 41 | 86 | |

Six kinds of reads took 5 to 31 ms at first, and then medians of 2 to 10 ms. To repeat it: `python3 journal/experiments/jobs.py ./clickledger NEW_DIR 7400 4000000`.

With 1,000 clicks, each command up to `sources` took 1.6 to 2.6 s; the rest were not timed at that size.

### Import and the feed

`import` sent 57,000 rows a second to a cluster that can take millions. Its one reading thread spent most of its time in patterns and the general time formatter, so ordinary values now
skip those (74b52b82). `feed` fetched and stored pages in turn, and now overlaps them (fc0fa82e). The builds alternated against one cluster, on an overloaded machine whose load was falling.

| | before | after |
|---|---|---|
| `import` of a million known clicks, s | 28.4, 25.8, 18.2 | 12.3, 8.7, 7.5 |
| Its CPU, s | 44, 43, 31 | 25, 17, 16 |
| `feed` of 771,398 entries, the same in each run, s | 13.4, 11.9, 9.3 | 8.8, 6.0, 5.9 |

Both are still far from the cluster's rate. `void --preview` is now the slowest: 200,000 rows took 187 s, against 11 s to send them. It makes a request for each row,
and each scans the segment in memory. It needs a lookup of many clicks at once.

## Continuous backups

At 250,000/s, with MinIO on loopback and `backup.interval=15s`, an attempt took 14.6, 19.3 and 13.8 µs, against 12.8, 17.9 and 12.2 without. The machine's load was 130 to 200,
and both runs of the second pair fell behind. So this neither shows nor refutes the target of 5% at the default interval.
