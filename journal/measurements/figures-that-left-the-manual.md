# Figures that have left the manual

The manual has only the figures of [release 0.5.0](release-0.5.0-figures.md). These tables of earlier builds were in it until then, and some are nowhere else.
Unless a section says otherwise, three nodes shared 10 cores of one machine, and a cell lists every run.

## The click path before the release

These are of builds up to 17b48c47, on nodes that were about 20 to 140 s old. [The journal](../decisions/click-path-of-0.5.0.md) has the commands and the other runs.

| case | figure | runs |
|---|---|---|
| JSON, 250,000/s | Cores, without the JVM's compiler, which took about 0.4 more | 1.43, 1.28, 1.73 |
| | p99, ms | 18, 17, 19 |
| JSON, 1 million/s | p50 / p99, ms | 12 / 23, 13 / 28, 13 / 27 |
| JSON, 2.6 million/s, catching up | CPU, µs | 3.1, 3.1, 3.3 |
| Java client, 3.5 million/s | CPU, µs | 2.3, 2.0, 2.3 |
| | p50 / p99, ms, with the sender's cold start | 33 / 109, 31 / 84, 39 / 205 |
| | Bytes an attempt: sent; written | 201, 182, 168; 251, 242, 220 |
| Java client, rising rates, 5 s each | p99 at 2.5 million/s, ms | 65, 57, 168 |
| | At 3 million | 82, 64, 95 |
| | At 3.5 million | 117, 124, 103 |
| A day's cut at 250,000/s § | p99 of the cut's second; the worst of the next nine, ms | 99, 117; 160, 32 |
| | From the cut to the seal, s (0.4.1: 13.2) | 6.9, 7.1 |
| Java client, 1 million/s § | CPU, µs: default; flat; long ids | 4.6; 5.4; 6.3 |
| | p99, ms | 27; 28; 1,729, and it fell behind |
| JSON, 25,000/s § | Cores, without the compiler | 1.2 to 1.3 |

§ One run, or two of the cut, on six or eight cores beside two other clusters. The Java client's had their data in memory.
On a slower machine, long ids filled eight cores at 1 million/s. They need the generator's `--threads 3`.

**No figure on this page includes the recount,** unless it says so. That takes 2 to 3 µs an attempt on each of two replicas, by [runs on a busy machine](../decisions/recount-as-files-land.md).
It [waits while the cores are over half busy](../../docs/internals/sealing.md#the-quick-recount), so a cluster holds these rates through a peak, and not all day.

## 0.4.1 against 0.4.0

0.4.1 ran alternately with 0.4.0. [The journal](../measurements/cost-of-the-0.4.1-fixes.md) has the commits and the other runs.

| case | figure | 0.4.0 | 0.4.1 |
|---|---|---|---|
| A node is killed at 250,000/s | Longest gap, ms | 233, 264, 221 | 230, 246, 234 |
| A backfill of 2 million rows among 2 million, beside 250,000/s ‡ | Thousand rows/s | 669, 756, 680 | 591, 592, 602 |
| | p99 of the other clicks over 20 s, ms | 75, 37, 53 | 60, 40, 43 |
| | Their freshness p99, s | 11.0, 10.6, 11.2 | 12.0, 13.2, 11.6 |
| A new cluster grows from three nodes and click shards to six, at 250,000/s ‡ | Time, s | 19.7, 18.2, 19.8 | 19.1, 19.1, 19.1 |
| | p99 over 50 s, ms | 503, 116, 134 | 75, 136, 139 |

‡ The nodes share 20 cores.

## Against other systems

**ClickHouse is faster:** at its top rate clickledger took about two thirds of ClickHouse's. They alternated on the same 10 cores, each with its fastest way in.

| system | offered, million/s | confirmed, million/s | CPU an attempt, µs |
|---|---|---|---|
| clickledger 0.4.1, Java client | 5.5 | 3.37, 3.46, 2.58 | 2.8, 2.6, 3.8 |
| clickledger 0.5.0 with batches of 500, Java client | 3.5 | 3.46, 3.50, 3.50 | 2.6, 2.6, 2.5 |
| The same, one run | 5.5 | 3.53 | 2.8 |
| ClickHouse, three copies, native blocks | 5.4 | 5.39, 5.41, 5.27 | 1.9, 1.8, 1.9 |

With today's batches of 2,000, in a later sitting:

| system | offered, million/s | confirmed, million/s | cores |
|---|---|---|---|
| clickledger 0.5.0, Java client, for 5 s | 5 | 2.97, 4.06, 3.57 | 9.3, 9.7, 6.1 |
| ClickHouse, for 9 s | 5.4 | 5.40, 5.39 | 10.0, 10.0 |

On a contended host, offered 5.5 million for longer, 0.5.0 confirmed 1.98, 2.20 and 3.03 million, and ClickHouse's runs timed out. [The journal](../decisions/click-path-of-0.5.0.md#the-finished-code) has the commands.

In an earlier sitting, on another machine, clickledger took plain JSON:

| system | offered, million/s | confirmed, million/s | CPU an attempt, µs |
|---|---|---|---|
| clickledger 0.4.0 | 4.2 | 2.93, 2.63, 2.83 | 3.2, 3.6, 3.4 |
| ClickHouse, three copies | 4.2 | 3.06, 3.04, 3.18 | 3.3, 3.3, 3.1 |
| Kafka and Flink | 1.3 | 1.03, 1.13 | 9.3, 8.4 |

On another machine, a slightly earlier build took 2.4 times the rate of the [untuned baseline](../measurements/baseline.md).

The peers are not in this repository. `clickledger bench --url … --clicks-only --pids …` drove them. Neither has verdicts, reads, an archive or seals.

- **ClickHouse 26.7** is the build inside chDB 3.4.0. A gateway on other cores, whose 0.2 to 0.3 µs is not counted, batches requests for 70 ms. Each insert is synced on three
  servers, into a ReplacingMergeTree, and a view recounts every 15 s. Merges are not synced and have a low priority, so they fell behind by hundreds of parts.
  Nothing fails over. Its totals were exact.
- **Kafka 4.2.1 and Flink 2.2.1** have a Netty gateway, three brokers that sync every append, and one copy of the dedupe state in RocksDB. Its figure is what Kafka
  confirmed; Flink fell behind that. Its totals were not checked.

## Rates and failures

| case | figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| 2 million/s | p99, ms | not run | 27, 34, 146 |
| 7 million/s offered | Confirmed, million/s | not run | 1.80, 1.70, 2.22 |
| | p99 of a refusal, ms | not run | 89, 807, 664 |
| 25,000/s † | Cores, in the first minute | 1.30, 1.25, 1.33 | 1.64, 1.83, 1.76 |
| | Cores, after five minutes | 0.88, 1.03, 0.95 | 1.07, 1.20, 1.27 |
| | p50, ms | 14.7, 15.0, 15.1 | 2.9, 3.3, 3.2 |
| 50,000/s in small requests, just started † | CPU, µs | 54, 55, 55 | 63, 61, 56 |
| | p99, ms | 24.9, 24.9, 25.3 | 23.8, 14.7, 16.0 |
| A node is killed at 250,000/s, with 200 million ids † | Longest gap, ms | 362, 369, 370 | 204, 233, 201 |
| One click a request, on 19,000 connections | p99 at 100,000/s, ms | 31, 30, 28 | 257, 23, 13 |
| | Confirmed of 300,000/s, thousands | 51, 153, 146 | 41, 107, 151 |

A void costs [15 to 31 µs](../decisions/cheap-voids.md) of CPU over three nodes, the least if a sweep is in the clicks' order. With 15% voided, five clicks a request and long ids, ten cores kept up with the peak at a p99 of 28 and 83 ms in two runs.
Offered three times their top rate, they [confirmed](../decisions/what-feeds-an-overload.md#since-the-convoy) 94% of it in a run of 25 s, but about half in two runs of two minutes. [The journal](../measurements/release-0.4.0-targets.md) compares the table with its targets.

## Other traffic

| at 1 million/s † | 0.3.0: CPU, µs | 0.4.0: CPU, µs | 0.3.0: p99, ms | 0.4.0: p99, ms |
|---|---|---|---|---|
| The default | 5.9, 5.3, 6.0 | 4.7, 4.8, 5.5 | 49, 54, 68 | 43, 29, 30 |
| `--ids long` | 8.4, 7.9, 10.0 | 6.5, 7.0, 11.9 | 1,004, 1,346, 6,124 | 363, 3,717, 12,902 |
| `--viral 0 --skew 0` | 6.5, 6.5, 7.2 | 5.1, 4.7, 5.4 | 34, 50, 251 | 426, 30, 290 |
| `--late 0.5` | 5.2, 5.2, 5.8 | 4.5, 4.3, 4.6 | 34, 30, 32 | 21, 23, 25 |
| `--huge-advertiser 0.5` | 4.8, 5.1, 5.3 | 4.4, 4.6, 5.0 | 33, 44, 31 | 32, 28, 29 |
| `--tls` | 5.9, 5.2, 6.1 | 5.3, 5.9, 5.1 | 265, 37, 41 | 29, 54, 26 |
| `--nodes 5`, with five replicas | 8.8, 8.9, 8.7 | 9.0, 9.1, 8.5 | 201, 297, 174 | 96, 124, 164 |

With long ids, both releases fell behind in the third round.

## Hard cases

| [scenario](../../docs/load.md#the-traffic) † | figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `viral-ad` | Busiest ledger shard over the mean | 1.25, 1.14, 1.13 | 1.07, 1.06, 1.08 |
| | Longest lag of a ledger shard, s | 9.3, 9.9, 9.7 | 2.4, 2.5, 2.2 |
| | Longest checkpoint, ms | 259, 263, 264 | 437, 402, 403 |
| | p99, ms | 57, 62, 71 | 83, 87, 76 |
| | The same without the first 8 s, in which the nodes are new and the ad is cold; other runs | not run | 13, 14, 14 |
| `dedupe-state` | p99 while half the attempts repeat any of 200 million ids, ms | 41, 27, 2,527 | 25, 28, 45 |
| `idle-and-storm` | Longest lag of the watermark while idle, s | 9.6, 9.6, 9.5 | 1.6, 2.0, 2.1 |
| | The same in and after the storm, s | 27.6, 27.5, 27.6 | 2.1, 1.6, 2.0 |
| | p99, ms | 22, 20, 182 | 16, 18, 18 |

Each figure is that of the scenario's worst phase, unless its row names one.

## A day's jobs

One run with 4 million clicks and unprimed nodes, **on a machine overloaded by other work**, so the times are rough. The clicks have 63-bit ad ids and no order in time.
The totals were exact.

| command | input | time, s | CPU of the command, s | of the nodes, s |
|---|---|---|---|---|
| `void` | 200,000 rows | 18 | 21 | 53 |
| `void --preview` | 25,000 rows | 40 | 25 | 136 |
| `credits send` | 200,000 rows | 6 | 11 | 11 |

Sizing has the jobs that read a day. Six kinds of reads took 5 to 31 ms at first, and then medians of 2 to 10 ms. To repeat it: `python3 journal/experiments/jobs.py ./clickledger NEW_DIR 7400 4000000`.

## Five years

`./clickledger bench --scenario aged` compares [a young cluster with an old one](../../docs/internals/bench.md#the-cost-of-age). Its latencies, and the cost of old voids, were last timed on
[an earlier build](../measurements/old-voids-and-five-years.md).

With [buckets](../../docs/retention.md#buckets), the same scenario with `--nodes 3` and two MinIO servers on loopback gave the following. It is one run, on a machine whose cores and disk
were shared with other heavy work, so its times are rough.

| | 400 days | 1,826 days |
|---|---|---|
| A node's files | 127,903 | 133,699 |
| Their size, MB | 251 | 821 |
| Its rebuild, s | 740 | 573 |
| The first page of counts by day, s | 5 | 15 |
| Later ones, ms | 22 | 64 |

So each offloaded day leaves 0.4 MB on a node. The recent days' files have four clicks each here. At full size they would take about 1 TB, and each day's invoices would be larger too.

## Method

The machines are 32-core AMD EPYC virtual machines with 128 GiB and one disk. They differ by tens of percent, so compare figures only within a row or table.
The systems alternated, each with its default settings and a new seed in every run. Every run of clickledger was exact in a sample of 300 advertisers.
The [generator](../../docs/load.md) sends its default traffic over loopback. Since 0.4.0 it includes voids that wait for their click, and that of 0.3.0 doesn't.

p50 and p99 are of confirmations. CPU is summed over the nodes. **The runs are short, so CPU includes the JVM's compiler**, which weighs most at low rates.
† marks runs beside a second cluster, which had other cores and the same disk, with six cores for the generator. [The journal](../measurements/release-0.4.0-figures.md) has the commits and the other runs, and [a second page](../measurements/release-0.4.0-other-cases.md) those of other traffic, many ids and single clicks.

```sh
./clickledger prime
./clickledger bench --cores 0-9 --generator-cores 10-21 --uneven --seed $((RANDOM + 1)) --check 300 OPTIONS
```

| case | options |
|---|---|
| Saturated, JSON | `--rate 4200000 --warm-up 24s --duration 12s` |
| Against ClickHouse | `--rate 5500000 --routing --request-size 500 --warm-up 3s --duration 9s`, after 30 to 40 s at lower rates |
| 2 million/s | `--rate 2000000 --warm-up 28s --duration 10s` |
| 7 million/s offered | `--rate 7000000 --buffer 700 --warm-up 10s --duration 15s`, on nodes that had just been offered 4.2 million/s |
| 25,000/s | `--scale 0.1 --warm-up 25s --duration 15s`, or `--warm-up 330s --duration 20s` |
| One click a request | `--rate 100000 --request-size 1 --connections 19000 --warm-up 25s --duration 10s`, with 20 cores for the generator |
| Other traffic | `--rate 1000000 --warm-up 25s --duration 10s` |
| `dedupe-state`, and the kill with many ids | `--scenario dedupe-state --history 200000000 --history-rate 1600000 --warm-up 15s --duration 50s --fault kill --fault-at 3s --fault-for 5s` |
| Just started, with no `prime` | `--rate 50000 --mixed-sizes --request-size 10 --warm-up 10s --duration 15s` |
| A node is killed | `--fault kill --fault-at 3s --fault-for 5s --warm-up 15s --duration 15s` |
| `viral-ad` | `--scenario viral-ad --warm-up 10s --duration 32s` |
| `idle-and-storm` | `--scenario idle-and-storm --warm-up 10s --duration 60s` |

The backfill is `python3 journal/experiments/job_under_load.py backfill NEW_DIR 7400`, and the growth the same with `growth`. That load has no dashboard reads.

## Five machines

These are [of 0.4.0](release-0.4.0-machines.md), on 4-core virtual machines with TLS. Times are p99s in ms.

Five replicas, 250,000 attempts/s and 5,000 reads/s, on three sets of machines. A run is 20 s, from 5 s after a machine turns slow. The last four rows take 60, 60, 60 and 100 s.

| condition | routing client | its reads | plain HTTP | its reads |
|---|---|---|---|---|
| Healthy | **34, 44, 31** | 29, 45, 27 | 65, 50, 97 | 45, 38, 64 |
| Healthy, a second time | 34, 49, 26 | 33, 41, 22 | 246, 120, 53 | 145, 65, 37 |
| 500,000/s | 173, 75, 47 | 135, 73, 40 | | |
| 1 million/s | 63, fell behind, 122 | 43, 6930, 80 | 263, 284, 217 | 143, 144, 126 |
| One has 50 ms more delay | 27, 27, 31 | 25, 26, 30 | 128, 274, 76 | 137, 355, 130 |
| One loses 2% of its packets | 40, 108, 61 | 33, 84, 46 | 81, 49, 127 | 79, 41, 92 |
| One disk does 100 operations a second | 31, 34, 67 | 29, 32, 63 | 141, 58, 59 | 108, 37, 41 |
| One stops for 200 ms in every 300 | 34, 52, 60 | 27, 58, 43 | 121, 88, 138 | 100, 65, 89 |
| One runs 64 busy loops | 32, 157, 43 | 30, 129, 38 | 97, 206, 124 | 63, 113, 75 |
| One loses power | 47, 42, 70 | 60, 33, 47 | 436, 85, 70 | 335, 46, 40 |
| Two lose power | 96, 293, 67 | 83, 962, 41 | 427, 153, 94 | 348, 49, 65 |
| Two return with empty disks | 63, 165, 71 | 127, 1166, 81 | 257, 554, 356 | 97, 3736, 908 |
| A restart every 20 s | 65, 150, 111 | 46, 4899, 111 | 239, 1159, 159 | 94, 2290, 73 |

When healthy, the routing client's median was 11 to 17 ms. A bare round trip then had a median of 1.6 to 3.1 ms and a p99 of 9 to 15, and a bare sync 0.5 and 3 to 6.

These runs of the routing client had [noisier hosts and a smaller generator](../measurements/restarts-and-replacements.md), with a healthy p99 of 59 to 77 ms. They have the later rules for moving leads and copying, which the last two rows above lack.

| condition | result |
|---|---|
| A restart every 20 s | Writes 84, 252, 76; reads 69, 5706, 53 |
| `nodes replace` of two nodes | Writes 298, 202, 158; reads 4506, 190, 331 |
| Two new nodes copy 14 GB each, beside 100,000 attempts/s | 71 to 76 MiB/s each |

## Cases not repeated for 0.5.0

| case | release | result |
|---|---|---|
| A backfill of 2 million rows beside 250,000/s, on 20 cores | 0.4.1 | 600,000 rows/s. Other clicks had a p99 of 40 to 60 ms, and counts were up to 13 s old |
| Five machines at 250,000/s, one of them slow, lossy or dead | 0.4.0 | The Java client's p99 was 27 to 157 ms, and 26 to 49 when healthy |
| Growing from 3 machines to 30 at 250,000/s, with almost no data | 0.4.0 | 85 to 87 s, with a p99 of 109 to 139 ms |
| One click a request, on 19,000 connections | 0.4.0 | A p99 of 257, 23 and 13 ms at 100,000/s |
| Kafka and Flink on the same 10 cores, with JSON | 0.4.0 | 1.0 to 1.1 million/s, against clickledger's 2.6 to 2.9 |
| A node after five years with buckets and tiny days, by `bench --scenario aged` | 0.4.0 | Each offloaded day leaves 0.4 MB. A rebuild took 573 s on a busy machine |
