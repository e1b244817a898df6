# The figures of release 0.2.0, against its targets

These are the runs behind the manual's figures, each with its commit and the target that it was held to. [The benchmarks](../../docs/benchmarks.md) describe the one machine, and its command.

## Against Kafka and Flink

clickledger confirms about **2.6 times** the peer's rate, for 3.6 µs of CPU an attempt against 10.2 (medians of the runs below).
**The target of three times, and under 3 µs, is missed.** The runs alternated on one machine in this order, at 4d9714b, with
`--warm-up 60s --duration 45s`. Each side's rate rose after a run that held and fell after one that didn't. Our runs reach over 200 million ids, and
the peer's 70 million.

| system | offered/s | confirmed/s | held | CPU, µs | p50 / p99 / p99.9, ms |
|---|---|---|---|---|---|
| peer | 950,000 | 941,000 | no | 10.2 | 2,294 / 3,271 / 3,443 |
| clickledger | 2,700,000 | 2,371,000 | no | 4.0 | 4,719 / 7,954 / 8,094 |
| peer | 900,000 | 902,000 | no: Flink's lag grew | 10.4 | 69 / 596 / 843 |
| clickledger | 2,550,000 | 2,549,000 | **yes** | 3.5 | 76 / 280 / 330 |
| peer | 850,000 | 855,000 | **yes** | 10.0 | 38 / 885 / 1,055 |
| clickledger | 2,700,000 | 2,077,000 | no | 3.6 | 4,895 / 11,141 / 11,280 |
| peer | 900,000 | 905,000 | **yes** | 10.1 | 53 / 926 / 1,087 |
| clickledger | 2,550,000 | 2,257,000 | no | 3.6 | 5,030 / 6,472 / 6,603 |

A rate holds if at most 1% is unconfirmed at the end and no lag grows. The highest that held are 2.55 million and 900,000 a second, 2.8 times
apart, each in one run of two. **Don't count on the top rate.** On another machine 2.4 million held in one run of three. One of the others
confirmed 2.0 million while the host kept the cores waiting, and one 2.1 million while the shared disk's writes took five times as long.

**Within the latency limits** (p99 at most 50 ms), the highest rate seen is **1.2 million/s**, at 3.8 µs and a p99 of 40 ms, after 60 s
of warm-up. [The baseline](baseline.md), run three times between the rows above for 20 s, held 1.1 million/s at 7.4 to 7.8 µs.

The peer is not in this repository. It is a Netty gateway, three Kafka 4.2.1 brokers (three replicas, `acks=all`, `fsync` on every
append) and a Flink 2.2.1 job that dedupes in RocksDB and commits revisions every 10 s, all on the same 10 cores. It keeps one copy
of its dedupe state, and has no archive, recount, verdicts or reads. The same generator drove it, with `--url`, `--clicks-only` and
`--pids`. Its lag counts as growing if it passes 10 s, or rises by 1 s between the run's halves. Its totals were not checked.

## Targets

The rate is 250,000/s unless given, and the commit 016925c. † marks a run on a machine that had other work on other cores, with six for the generator.

| case | measured | target | result |
|---|---|---|---|
| The peak, `--warm-up 90s`, three runs: CPU | 7.3, 6.6 and 9.2 µs; the median is 1.8 cores | half the peer's: 19.9 and 19.8 µs, alternating with the last two | met; not against the 11 to 15 µs that the peer took with requests of 500 |
| Its confirmations and freshness | p99 19, 18 and 25 ms; p99.9 23, 21 and 51 ms; freshness p99 at most 9.2 s | 25 and 100 ms; 12 s | met |
| The same with `--seal-after 105s`, at 211ac49 | p99 34 ms, p99.9 77 ms | 25 and 100 ms | p99 missed |
| `--scale 0.1 --warm-up 120s`: 25,000/s † | p99 28 ms; freshness p99 2.0 s | 50 ms; 3 s | met |
| The same run's CPU, and idle after it † | 0.81 core; 0.11 core | 0.75; 0.1 | missed |
| `--fault kill --duration 60s` † | longest gap 0.41 s; p99 95 ms; ready 4 s after its return | 2 s; 250 ms | met |
| `--fault pause --duration 60s` † | longest gap 0.39 s; p99 149 ms | 2 s; 250 ms | met |
| `--fault roll --duration 60s`, at 211ac49 | p99 168 ms | 250 ms | met here; [missed on separate machines](../decisions/deployment.md) |
| `--rate 5000000 --duration 20s` † | 2.77 million/s confirmed, in 17 GB. The most that held on that machine is 2.7 million | 80% of the capacity | met |
| `--rate 100000 --request-size 1 --connections 19000 --warm-up 60s` † | held, on 4.2 cores; p99 30 ms | p99 50 ms, on 20,000 connections | met on 19,000 |
| `--reads 5000 --huge-advertiser 0.2 --history 50000000 --warm-up 30s` | read p99 16 ms; confirmation p99 18 ms | read p99 50 ms | met |
| `--verdict-rate 50000`, on a busy machine | held; confirmation p99 31 ms | 50,000/s | met |
| `--scenario old-verdicts --scale 0.1` ‡ | 1.03 million week-old voids at 124,000/s | a million in 5 min | met |
| `--scenario day --scale 0.1 --cores 0-23 --generator-cores 24-31` ‡ | 216 million attempts in 112 s, sealed 20 s after the cut | 10 min; 60 s | met |
| That seal's CPU | 1.3 µs an attempt | 1 µs | missed |
| [Disk](../../docs/sizing.md#disk) of a replica | 41 bytes an attempt, in the horizon and after it | 70; 40 | met; missed |
| Memory for ids | 3.7 to 4.1 bytes each, and about 8 for those of the last minute while the table grows fast | 4 | borderline |

‡ At 2391fd1, with `--request-size 1000 --warm-up 0s` and the scenario's own duration.

The history in the run of reads spans 23 hours, but holds a fortieth of a full-size day's clicks. The first read of the top ads of an advertiser with
250,000 ads takes 150 ms or more. [The journal](../decisions/dashboard-reads.md) times that, exports, paging and click stories.

## Other traffic

All are at 2391fd1, with `--rate 1500000 --warm-up 40s --duration 20s`. None costs twice the headline's CPU.

| options | CPU, µs | p99, ms |
|---|---|---|
| none | 4.2 | 136 |
| `--viral 0 --skew 0` | 4.7 | 230 |
| `--ids long` | 6.0 | fell behind, at 1.34 million/s |
| `--ids sequential --times rfc3339` | 3.8 | 155 |
| `--late 0.5` | 4.8 | 253 |
| `--retries 0.3` | 4.9 | 298 |
| `--huge-advertiser 0.5` | 3.9 | 139 |
| `--tls` | 4.5 | 120 |

- **A viral ad**, `--scenario viral-ad --rate 2000000 --warm-up 32s --duration 60s`, at 061cdfd †. With `salting=hot` the busiest ledger shard took 1.02 times the
  mean, and with `none` 1.79 times: 4.1 against 15.7 MB/s. Lag (9.1 and 8.0 s) and checkpoints (445 and 467 ms) don't part at any rate that this machine reaches.
- **Idle and storm**, `--scenario idle-and-storm --duration 80s` at 250,000/s †. The watermark lagged at most 9.5 s with a partition or a shard idle
  (target 15 s), and 28 s after the storm (target 75 s).
- **Replays.** A sender that repeats many old ids slows the other clicks too. [The fault tests](../../docs/internals/fault-tests.md) have that run.

## Measured on separate machines

These are virtual machines with AMD EPYC processors, 4 GiB a core and 24 GB of free disk, on shared hosts. They have 4 cores unless said, default
settings, TLS, and [`prime`](../../docs/operations.md) except for the full day and the 100 nodes. **Their network is a tunnel** with a round trip of 2 ms, which takes
about a core of each busy machine, **and their processors vary**: equal runs differ by up to 30%. Each row is one run of
[`clickledger load`](../../docs/load.md) from other machines, with its default traffic at scale 1. Every run was exact, in a sample of at least 500 advertisers, half
of them the busiest. [The journal](scale.md) has the worse runs.

### Scaling out

Three replicas, at 62a9e7c. More was offered than could be taken: `--rate` of 350,000 to 450,000 a machine, `--warm-up 120s --duration 30s`, in 3 to 14 `--parts`.

| machines | confirmed/s | a machine | against 5 | the nodes' CPU an attempt, µs | the whole machines', µs |
|---|---|---|---|---|---|
| 5 | 1.79 million | 359,000 | | 5.3 | 8.0 |
| 10 | 3.21 million | 321,000 | 89% | 5.5 | 8.5 |
| 20 | 6.82 million | 341,000 | 95% | 5.2 | 8.4 |
| 30 | 8.59 million | 286,000 | 79.8% | 6.0 | 9.7 |

For 60 s with no growing backlog, **30 machines held 8.0 million/s**, with a p50 of 382 ms and a p99 of 944. Five held 1.6 million/s at 9b882b1, with a p99 of 1.6 s. That
makes 83% a machine; the target is 80%.

Those CPU figures are from inside the machines. Measured by their hosts, the five busiest of the 30 were at 91 to 95%, where they showed 65 to 85% themselves. The host
counts its own work for the machine too.

### A full-size day

Twenty machines with three replicas, on a manual clock, at 9b882b1: `--scenario day --scale 1 --duration 39h --request-size 1500`. That is 3.10 billion attempts, of
which the day has 2.16 billion, and it took 17 minutes.

| what | result | target |
|---|---|---|
| The day's totals | 2,075,274,500 clicks in the ledger, the recount and the generator alike; 400,000 invoices exact; no adjustment | exact: met |
| The day's first 214,073 attempts, sent again 22 to 23 h later | All were duplicates | none passes: met |
| With the horizon full, a node killed; then another's 13 GB wiped | Ready after 20 s and 130 s, under load. Retries of up to 12 h old went on, and the next day was exact too | none passes: met |
| CPU an attempt in hours 2 to 6, and in the same hours of the next day | 9.6 and 10.1 µs, or 1.06 times. From hour 8 to 24, with larger steps, it stayed at 7.0 to 7.5 | 1.25 times: met |
| The seal | 264 s after the cut. Clicks arrived at 3 million/s for the first 237 s | 15 min: met |

### Peak, faults and growth

All at 250,000/s.

| run | result | target |
|---|---|---|
| Five machines, three replicas, `--reads 5000`, at 9b882b1 | p99 38 ms, and 25 ms for reads | 50 ms: met |
| The same with five replicas, at a16818c | p99 70 ms, and 44 ms for reads | 50 ms: **missed** |
| Five replicas; two machines destroyed at once, and new ones given their places by `nodes replace` 20 s later; at 9b882b1 | The rate held and no read failed. The longest gap was 1.0 s, and the slowest confirmation 1.4 s. The new nodes served after 28 and 36 s. The worst second's p99 in each 5 s was 53 to 109 ms before, up to 317 while they copied, and up to 1.3 s for 20 s after they joined. Over the whole 200 s it was 697 ms, and 3.4 s for reads | Held and caught up: met. 50 ms outside the failover: **missed** |
| Six machines in three zones, five replicas, one zone destroyed, at a16818c | The slowest confirmation took 1.2 s. All 400,000 advertisers were exact | 2 s, nothing lost: met |
| From 3 nodes to 9 and back, at 9b882b1 | 52 s to grow and 38 s to shrink. No request was resent, p99 was 55 ms, and the longest gap 212 ms | 2 s and 100 ms: met |

### 100 small nodes

One core each and five replicas, at fedf3ea, with `--scale 0.1`. CPU is the mean of a node's process, and in brackets of its whole machine.

| shards | ready after | idle | sent when idle | at 25,000/s | p50 / p99 |
|---|---|---|---|---|---|
| 100, the default | 80 s | 0.14 core (0.30) | 270 kB/s, 580 packets/s | 0.32 core (0.62) | 218 / 780 ms |
| 20 | 36 s | 0.08 core (0.17) | 50 kB/s, 200 packets/s | 0.16 core (0.30) | 47 / 158 ms |

With 100 shards at 25,000/s, the hosts measured a median of about 83%. A few commits earlier, 100 shards took a day at scale 0.01 (21.6 million attempts)
and sealed it exactly, 9.6 s after the cut.
