# Where the time goes at full size

The main job is to confirm a day's clicks, show them and seal the day. It ran on 8a872738, with nothing sped up. **Each figure is of one run, on shared hosts.**

**A day of 2.15 billion attempts took 423 s from its first click to its seal, against a limit of about 122 s.** The seal has the long tail, and the confirmations' tail follows the slowest hosts.

## The table

Thirty 4-core machines with three replicas took the day at 8 million attempts a second, 320 times its real pace. The cut came 9 s after the last click. There was no grace, so the recount had no head start.
The last row is the real peak on five such machines with five replicas: 250,000 attempts and 5,000 reads a second, for two minutes. Their disks of 24 GB can't hold a day.

The shares are of all servers' cores, from the phase's start to its 90%.

| phase | limit | half | 90% | last | computing | sending | disk | taken by the host | idle, and waiting for | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Confirm, 30 shards | 121 s | 271 s | 271 s | 271 s | 21% | 28% | 5% | 4% | 41%: the senders' pace | No tail: every sender sends to every shard until it ends |
| Publish, 12 shards, from the load's end | 0.01 s | 6 s | 9 s | 9 s | 3% | 9% | 1% | 3% | 85%: the ledger's next round | Waiting: at this rate a round comes [every 9 s](../../docs/internals/ledger.md#when-it-publishes) |
| Archive the last segments, 30 shards, from the cut | under 0.5 s | 3.2 s | 5.4 s | 6.4 s | 20% | 10% | 1% | 4% | 66%: each shard's roll | Not traced. Their nodes were 54 to 83% idle |
| Recount, 30 shards, from the cut | 1 s | 57 s | 89 s | **140 s** | 42% | 7% | 0% | 2% | 49%: the other shards, and cores that the recount doesn't use | **More work:** two nodes were avoided as slow, so two others had two recounts each (126 and 140 s). The third last (124 s) used 1.8 cores, where the others used 2.5 to 3.3 |
| Close and seal | 0.1 s | | | 2.6 s | | | | | Not measured | It waits for all recounts |
| **The day** | **122 s** | | | **423 s** | | | | | | **3.5 times the limit** |
| One request at the peak, on five | 6 ms | 18 ms | | 76 ms for the slowest 1% | 17% | 33% | 6% | 5% | 38%: its batch, the node's beat and two round trips | **A slower machine:** see [below](#single-requests) |

The recount's long tail is 51 s, over a third of its time.
The totals were exact in 500 advertisers. The seal needed no adjustment, and had the senders' 2,084,315,948 distinct clicks and 2,161 more, which fits the probes of freshness at eight a second.

## How the limits were counted

| phase | resource | needed | measured on these machines | least time |
|---|---|---|---|---|
| Confirm | **The network** | 329 bytes received an attempt, copies included: 23.5 GB a machine | Bare TCP in a ring of all thirty: 194 MB/s at the median, from 88 to 424 | **121 s** |
| | The disk | 261 bytes written an attempt: 18.7 GB a machine | 3.8 GB/s at the median, in direct writes of 1 GB | 5 s |
| | The cores | 1.16 µs an attempt, [an estimate](../decisions/why-not-four-million.md) | 120 cores | 21 s |
| Recount | The disk, and SHA-256 | 2.3 GB of Parquet a machine, read and hashed once | Over 2 GB/s read on five like them; 1.5 GB/s hashed a core | 1 s |
| One request | Round trips | Two, and one sync | 2.7 ms and 0.6 ms at the median | 6 ms |

The network is a tunnel that runs on the machines' own cores, so real network cards would move the limit to the cores. Its bytes are those that this design sends, and the ring sends as much as it receives, where a node sends half.
The recount's limit leaves out finding the duplicates, so it is far too low. Its own 4,524 s of CPU, 2.1 µs an attempt, would take 38 s if they were spread evenly.
The other limits are rough: a few round trips and syncs, and one segment's copy for the archive.

"Sending" is the peers' threads and all CPU outside the node. That is mostly the tunnel, and it includes the recorder. "Disk" is the threads that write and sync, and the cores' time in I/O wait. The disks were busy for 16% of the first phase.
What an idle core waits for is not measured by itself. It is read from the seal's `waiting_for`, the senders' schedule and the code.

## Single requests

Of the typical 18 ms, about 12 pass inside the node, which is the mean of its own timer. A round trip and a sync explain 3.3 of those. The rest is [the beat](../decisions/beat.md), the hand-offs between threads and their waits for a core, which this run can't tell apart.
Outside the node are a round trip and up to 5 ms in the client's batch.

The slowest 1% come with the hosts. In the twelve slowest seconds, the worst machine lost a median of 2.0 cores to its host, against 0.3 in the better half. Over all 120 seconds that correlates with the node's timer by 0.67, and the collector's time by 0.26.
A bare round trip's own p99 was 16 ms. [0.4.0 had 26 to 49 ms](release-0.4.0-machines.md) on other hosts. It did not run on these, so this shows neither a slowdown nor its absence.

## Pushed further

Rates are in million attempts a second. Times are the median generator's, in ms, and shares are the median server's. Every run was exact in 500 advertisers.

| machines | offered | timed, s | confirmed | p50 | p99 | idle |
|---|---|---|---|---|---|---|
| Five | 0.25 | 120 | all | 18 | 76 | 38% |
| | 1 | 25 | all | 25 | 112 | 31% |
| | 1.5 | 25 | 1.39 | 1,662 | 5,222 | 9% |
| | 2 | 25 | **1.04** | 11,993 | 16,794 | 9% |
| | 0.5, with long ids, long sources and random ads | 25 | **0.42** | 2,138 | 9,667 | 21% |
| Thirty | 4 | 20 | all | 26 | 50 | |
| | 8 | 20 | all | 36 | 431 | |
| | 8, the day above | 265 | all | 33 | 1,312 | 43% |
| | 12.5 | 20 | 12.3 | 46 | 13,226 | |
| | 11, and one machine is killed for good | 137 | 10.8 | 42 | 3,298 | 33% |

Two more runs on five are left out: the first, which warmed them (p99 78), and one at 1 million with a profiler (177).

The last row was a second day, of 1.93 billion attempts with a ramp of a minute. Its 10.8 million a second are **within twice the network's limit** of 17.7. One generator lost three of its six cores to its host, and fell 30 s behind.
That day had three minutes of grace, with 25,000 attempts a second arriving, so the recount had a head start:

| | half | 90% | last | sealed |
|---|---|---|---|---|
| Recount, from the cut | 15 s | 22 s | **94 s** | 98 s, with no adjustment |

The last two shards were both on one node, because of the dead one. It used about 1.5 cores throughout, and had not finished its head start by the cut. The default head start of 30 minutes would have been enough for it.

## What stands in the way

None of this was changed, and the remedies are untried.

| case | measurement | kind | what might help |
|---|---|---|---|
| A node that is down or avoided doubles another's recount | 140 s against a median of 57, and 94 against 15 | The tail | Split a late shard's slices among its replicas, which all have its files. Or use an avoided node once it is idle: both were sound again within a minute of the cut |
| The recount leaves cores idle | 1.8 to 3.3 of 4 while it runs | Waiting | Choose its threads again as the load ends |
| Slow hosts set the confirmations' tail | At 8 million a second, twelve nodes were avoided 22 times in all, while the median one was 43% idle | The tail | More shards a node, so that a moved lead doesn't double a load |
| Overload feeds itself | Five machines confirm 1.39 million when offered 1.5, and 1.04 when offered 2. Background threads then take 0.63 core, against 0.45 | Busy | [Earlier attempts](../decisions/longer-retry-after.md) did not end it. It was not profiled here |
| Long ids and sources | A third of the rate, at the same 137 MB/s a machine that ended the default traffic | Busy, sending | Fewer bytes between replicas |

## To repeat it

Use [the rig](../experiments/machines) with primed nodes, TLS and eight 6-core generators, or one of 8 cores for five. The processors are AMD EPYC.
Create the thirty with `--set replicas=3 --set ledger.shards=12`, a `billing.zone` whose midnight follows the load, and `billing.grace` of `0s` or `3m`.

| run | the rig's step |
|---|---|
| The day | `day,rate=8000000,warm=5,seconds=265,options=--threads 3` |
| The second day | `day,rate=11000000,warm=60,seconds=137,gap=14,fault=kill,on=10,options=--threads 3`, then `grace,rate=25000,warm=5,seconds=230` |
| The peak | `peak,rate=250000,reads=5000,warm=20,seconds=120` |
