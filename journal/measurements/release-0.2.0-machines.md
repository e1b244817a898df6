# Release 0.2.0 on separate machines

These runs are of release 0.2.0, on virtual machines with AMD EPYC processors, 4 GiB a core and 24 GB of free disk, on shared hosts. They have 4 cores unless said, default
settings, TLS, and [`prime`](../../docs/operations.md) except for the full day and the 100 nodes. **Their network is a tunnel** with a round trip of 2 ms, which takes
about a core of each busy machine, **and their processors vary**: equal runs differ by up to 30%. Each row is one run of
[`clickledger load`](../../docs/load.md) from other machines, with its default traffic at scale 1. Every run was exact, in a sample of at least 500 advertisers, half
of them the busiest. [The journal](scale.md) has the worse runs, and [their commits](release-0.2.0-figures.md).

## Scaling out

Three replicas. More was offered than could be taken: `--rate` of 350,000 to 450,000 a machine, `--warm-up 120s --duration 30s`, in 3 to 14 `--parts`.

| machines | confirmed/s | a machine | against 5 | the nodes' CPU an attempt, µs | the whole machines', µs |
|---|---|---|---|---|---|
| 5 | 1.79 million | 359,000 | | 5.3 | 8.0 |
| 10 | 3.21 million | 321,000 | 89% | 5.5 | 8.5 |
| 20 | 6.82 million | 341,000 | 95% | 5.2 | 8.4 |
| 30 | 8.59 million | 286,000 | 79.8% | 6.0 | 9.7 |

For 60 s with no growing backlog, **30 machines held 8.0 million/s**, with a p50 of 382 ms and a p99 of 944. Five held 1.6 million/s, with a p99 of 1.6 s. That
makes 83% a machine.

Those CPU figures are from inside the machines. Measured by their hosts, the five busiest of the 30 were at 91 to 95%, where they showed 65 to 85% themselves. The host
counts its own work for the machine too.

## A full-size day

Twenty machines with three replicas, on a manual clock: `--scenario day --scale 1 --duration 39h --request-size 1500`. That is 3.10 billion attempts, of
which the day has 2.16 billion, and it took 17 minutes.

| what | result |
|---|---|
| The day's totals | 2,075,274,500 clicks in the ledger, the recount and the generator alike; 400,000 invoices exact; no adjustment |
| The day's first 214,073 attempts, sent again 22 to 23 h later | All were duplicates |
| With the horizon full, a node killed; then another's 13 GB wiped | Ready after 20 s and 130 s, under load. Retries of up to 12 h old went on, and the next day was exact too |
| CPU an attempt in hours 2 to 6, and in the same hours of the next day | 9.6 and 10.1 µs, or 1.06 times. From hour 8 to 24, with larger steps, it stayed at 7.0 to 7.5 |
| The seal | 264 s after the cut. Clicks arrived at 3 million/s for the first 237 s |

## Peak, faults and growth

All at 250,000/s.

| run | result |
|---|---|
| Five machines, three replicas, `--reads 5000` | p99 38 ms, and 25 ms for reads |
| The same with five replicas | p99 70 ms, and 44 ms for reads |
| Five replicas; two machines destroyed at once, and new ones given their places by `nodes replace` 20 s later | The rate held and no read failed. The longest gap was 1.0 s, and the slowest confirmation 1.4 s. The new nodes served after 28 and 36 s. The worst second's p99 in each 5 s was 53 to 109 ms before, up to 317 while they copied, and up to 1.3 s for 20 s after they joined. Over the whole 200 s it was 697 ms, and 3.4 s for reads |
| Six machines in three zones, five replicas, one zone destroyed | The slowest confirmation took 1.2 s. All 400,000 advertisers were exact |
| From 3 nodes to 9 and back | 52 s to grow and 38 s to shrink. No request was resent, p99 was 55 ms, and the longest gap 212 ms |

## 100 small nodes

One core each and five replicas, with `--scale 0.1`. CPU is the mean of a node's process, and in brackets of its whole machine.

| shards | ready after | idle | sent when idle | at 25,000/s | p50 / p99 |
|---|---|---|---|---|---|
| 100, the default | 80 s | 0.14 core (0.30) | 270 kB/s, 580 packets/s | 0.32 core (0.62) | 218 / 780 ms |
| 20 | 36 s | 0.08 core (0.17) | 50 kB/s, 200 packets/s | 0.16 core (0.30) | 47 / 158 ms |

With 100 shards at 25,000/s, the hosts measured a median of about 83%. In another run they took a day at scale 0.01 (21.6 million attempts)
and sealed it exactly, 9.6 s after the cut.
