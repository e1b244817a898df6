# Thirty machines, with the packed wire and the quick recount

## The questions

One machine can't answer these, since its network is free and its nodes are equally fast.

1. Where does a full day's time go now, and what is its limit? How long after the cut is it sealed, also with a machine dead?
2. What is the p99 at 4, 8 and 12.5 million attempts a second, and for 3,000 small senders?
3. Is a destroyed machine made good with no operator, and do clicks feel that?
4. On the release's code: what does a day take that has a full day before it, and what happens at 12.5 million a second when a machine is killed?

Thirty 4-core machines with three replicas, twelve ledger shards, TLS and primed nodes, by [the rig](../experiments/machines). Eight or twelve 6-core generators sent the default traffic as the Java client does.
**Each figure is of one run, on shared hosts,** which took 3 to 11% of the servers' cores and over half of one machine's. The totals were exact in 500 advertisers, and no seal needed an adjustment.

## Where the time goes in the release

At 818b64d5, on new machines, with twelve generators whose heaps were fixed at 12 GB. Every run was exact in 500 advertisers, and both seals needed no adjustment.

**A day of 2.17 billion attempts, with a day of 2.27 billion before it, took 209 s from its first click to its seal. That is 2.9 times the limit of 72 s,** where 0.4.1 took 423 s for a first day.
It was offered 15 million a second after a ramp of 30 s, which is more than the cluster takes without refusals. Between the days, all clocks were set forward and the time was confirmed. The cut came 9 s after the load's end, with no grace.
The shares are of all servers' cores, from the phase's start to its 90%. Sending includes the tunnel.

| phase | limit | half | 90% | last | computing | sending | disk | host | idle, and waiting for | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Confirm, 30 shards | 71 s | 160 s | 160 s | 160 s | 37%, of which the recount 9 | 30% | 6% | 6% | 21%: the senders, who wait for the slowest shard | No tail. One generator was 18 million behind at its end |
| Publish, from the load's end | 0.01 s | 6 s | 10 s | 10 s | 41% | 16% | 12% | 3% | 27%: the ledger's next round | Waiting for that round |
| Archive the last segments, from the cut | under 0.5 s | 4.2 s | 5.2 s | 6.3 s | 46% | 14% | 13% | 3% | 24%: each shard's roll | Waiting: the last one's node was 61% idle |
| Recount, from the cut | 0.1 s | 13.8 s | 23.4 s | **38.4 s** | 39%, of which the recount 24 | 12% | 15% | 2% | 32%: the other shards, and the disk, which gave 220 MB/s | **More work.** The recounts had given way to clicks, and were behind. The last one's node was 14% idle |
| Close and seal | 0.1 s | | | 7.6 s | | | | | Not measured | |
| **The day** | **72 s** | | | **209 s** | | | | | | **2.9 times the limit** |
| One request | 6 ms | 62 ms | | 10.7 s for the slowest 1% | | | | | | Overload: 2.5 refusals for 100 attempts |

The limit is counted as [below](#a-first-day-at-8-million-a-second): a server received 190 bytes an attempt, and wrote 268. The bare network was not timed again.
**What stands between 2.9 and 2 is the cores.** They were 79% busy or taken, and the tunnel alone had 21%. So these machines can't fill their network while they also count. The ramp cost 10 s, and the wait for the cut 9.

The disks were nearly full, with 1 to 2 GiB left of 24. Some slices found no room for their notes, and were counted by the SQL, as designed. The seal also had 9.5 million voids of the day before.

| target | result, in one run each |
|---|---|
| From the cut to the seal in 30 s; the last recount within twice the median | **Missed in this overload: 46 s, and 2.8 times.** Met at 8 million a second on a first day, [below](#a-first-day-at-8-million-a-second): 12.8 s |
| With one machine dead, 40 s | Met: 23.3 s, for 2.27 billion at 12.5 million a second. The recounts ended at 6.0, 13.2 and 18.5 s |
| A day seals within a minute of its cut | Met in all four days |

A real day comes 600 times slower, so its recount is not behind at the cut.

### 12.5 million a second

| case | confirmed, million/s | p50 | p99 of the median sender | refusals an attempt | nodes avoided | the most cores that a host took |
|---|---|---|---|---|---|---|
| 30 shards, 30 s | 12.5 | 39 ms | **127 ms** | 0 | 0 | 0.45 |
| 60 shards, 30 s | 12.2 | 78 | 11,100 | 2.0% | 12 | 1.8 |
| 30 shards, 145 s, one machine killed after 5 s | 12.5 | 47 | **8,100** | 2.4% | 8 | 0.49 |

**The target of 100 ms is missed narrowly while all machines are sound, and by far with one killed.** In the sound run servers had 2.45 cores busy, and a bare round trip's p99 was 15 ms between servers and 23 from a generator.
That run ended before the recounts began to work beside the clicks.
With one killed, the median server had 2.9 cores busy and the busiest 3.4. The dead node's shard went whole to one other, [as before](#the-tail-is-a-second-lead), and each node that was then avoided passed a whole shard on again.

Two shards a node were meant to halve that step. They cost a sixth more CPU and a third more packets, and showed no gain, though their run met worse hosts. The earlier runs' seconds at this rate were partly the generators', whose heaps [grew in their pauses](../decisions/what-feeds-an-overload.md#the-generators-heap).

### 3,000 senders of 80 clicks a second

Three runs of 25 s, after both days. The median generator's p99 was **41, 49 and 689 ms**, and the worst one's 165, 65 and 1,240, against a target of 75. The medians were 21 to 26 ms.
Just before the third, the disks reached `disk.reserve`, and their nodes passed leads on and refused clicks. So the target is met on hosts that are quiet, and was missed on [busy ones](#small-senders).

## A first day at 8 million a second

At 12d88317. A day of 2.16 billion attempts came at 8 million a second, and the cut 9 s after the last, with no grace. It was the cluster's first day: cuts are 24 h apart, and these disks hold about two days.
The shares are of all servers' cores, from the phase's start to its 90%. [0.4.1's table](where-the-time-goes.md) says what each holds.

| phase | limit | half | 90% | last | computing | sending | disk | host | idle, and waiting for | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Confirm, 30 shards | 71 s | 271 s | 271 s | 272 s | 32%, of which the recount 8 | 24% | 5% | 11% | 27%: the senders' pace | No tail |
| Publish, from the load's end | 0.01 s | 6 s | 10 s | 10 s | 27% | 12% | 9% | 11% | 42%: the ledger's next round | Waiting for that round |
| Archive the last segments, from the cut | under 0.5 s | 4.2 s | 6.3 s | 6.3 s | 21% | 10% | 4% | 9% | 56%: each shard's roll | Not traced; their nodes were 43 to 77% idle |
| Recount, from the cut | 0.1 s | 5.2 s | 7.3 s | **8.3 s** (0.4.1: 140) | 21% | 10% | 4% | 9% | 57%: the last segments | They follow the archive by a second or two |
| Close and seal | 0.1 s | | | 4.5 s | | | | | Not measured | |
| **The day** | **72 s** | | | **292 s** (423) | | | | | | **4.1 times the limit, at the senders' pace** |
| One request | 6 ms | 42 ms | | 3.3 s for the slowest 1% | | | | | | [A second lead](#the-tail-is-a-second-lead) |

The limit is still the network's. A server receives 192 bytes an attempt (0.4.1: 329), which is 13.8 GB, at the 194 MB/s that bare TCP had on such machines before. It writes 270 bytes (261), since both followers now keep notes.
The limit of the recount is now that of its last slice. Both followers together took 1.2 µs an attempt during the load.

A second day came at 11 million a second, and one machine was killed after 35 s. The cluster took 10.7 million a second, so its recounts fell behind:

| | half | 90% | last | sealed | from the first click |
|---|---|---|---|---|---|
| Recount of 2.04 billion, from the cut | 9.6 s | 17.9 s | 33.5 s | **37.5 s** | 242 s, 3.6 times its limit |

| target | result |
|---|---|
| From the cut to the seal in 30 s; the last recount within twice the median | Met: 12.8 s; 1.6 times |
| With one machine dead, 40 s | Met, narrowly: 37.5 s, on a day that was 5% smaller |

## The tail is a second lead

At 11 million a second the median server was 22% idle, and yet the median sender's p99 was 8 s. Four nodes gave 90% of the gateways' refusals. They led 1.1 to 1.9 shards on average, and had 3.0 to 3.3 of their four cores busy.
A node that is dead, or [avoided](../decisions/slow-nodes.md) because its host takes its cores, gives its whole shard to one other. In the first day that happened 31 times. That shard's backlog then fills every sender's buffer.

Two shards a node should halve that step, and showed no gain. But these runs were too short: the generators took 10 to 30 s to reach their rate, and lost up to 3.8 of their six cores.

| offered, million/s | shards | p50 | p99 of the median sender | refused |
|---|---|---|---|---|
| 4 | 30 | 30 ms | 86 ms | 0 |
| 8 | 30 | 49 | 191 | 0 |
| 8 | 60 | 58 | 2,683 | 0.6% |
| 12.5 | 30 | 90 | 3,685 | 1.3% |
| 12.5 | 60 | 96 | 4,567 | 1.8% |

Later, at 9874f4dc, twelve generators had 55 s to warm up, and the cluster had lost a machine. It confirmed 12.2 of 12.5 million a second, with a p50 of 54 ms and a p99 of 7 s at the median sender.
The median server had 1.3 cores idle, and the worst lost 2.2 to its host. **So the target of 100 ms at that rate is missed by far.** With one shard a node, the cluster keeps up only if its slowest machine can, and at 12.5 million one that has two leads can't.

## Small senders

| senders | p50 | p99 | a server's cores; packets sent a second |
|---|---|---|---|
| 1,500 of 80 clicks/s, by the Java client's batching | 32 ms | 117 ms | 0.9; 7,400 |
| 3,000, from twelve generators, at 9874f4dc | 44 | 244 | 1.1; 12,800 |
| 240,000/s as plain HTTP, in requests of 100 | 55 | 146 | 0.7; 5,300 |

**The target of 75 ms for 3,000 is missed.** A bare round trip's p99 was 39 ms in that run and 25 in the others, and a click needs two. The hosts took 0.6 core from the median server, and one generator fell seconds behind.
A first try at 240,000 single clicks a second saturated the eight generators, whose backlog spoiled the two runs after it. Those are left out.

## A machine that stays away

At 9874f4dc, with `heal.after=30s`, one node was killed for good at 4 million attempts a second, 75 s after the load began. So it held only about a gigabyte.

| from the kill | |
|---|---|
| 34 s | Its three click replicas and two ledger replicas began to move, to three nodes of its zone |
| 38 s | Every shard had three serving replicas again, with no operator |

Over the 110 s around that, the median sender's p99 was **100 ms,** against a target of 200, and the worst sender's 244. In one sender's 5 s around the copy it was 104 to 174 ms.
The gateways refused 20,169 of 440 million attempts. `status` told of refusals only once, 40 s after the copy.
