# Quiet heartbeats would save no packet

**Problem.** Messages should grow with the nodes that a node talks to, and not with the shards. Each shard's leader still makes a heartbeat for each follower every 60 ms.
**We measured what any cure could gain, and built none.**

## The options

| option | what it must get right |
|---|---|
| One letter says "as last time" for all unchanged shards | A repeated round must confirm no read. Each member is still stepped, so it saves only bytes |
| A quiet shard stops ticking, and its node's heartbeat stands for it | A stalled leader on a live node must still lose its lead. Marks, fitness, commit indexes and the late followers' entries all ride on heartbeats. 0.3.0 would hold elections |

## The measurement

A switch in [the trace's patch](../experiments/growth) makes click shards skip nine ticks and heartbeats in ten. That ruins their failover, and gives nearly all that either option could save.

Three primed nodes with three ledger shards shared an 8-core virtual machine with their generator. The switch was turned every 12 s, three times each way. Figures are of all three nodes in a second:
the median for counts, and the range for cores, without the compilers. Each size had its own machine, and that of 12 had other work and traffic. Totals were exact.

| click shards | heartbeats | packets | writes to sockets | messages and answers | cores |
|---|---|---|---|---|---|
| 3, idle | 229 | 1,252 | 887 | 906 | 0.25–0.35 |
| quiet | 143 | 1,283 | 911 | 934 | 0.24–0.37 |
| 12, idle | 522 | | 1,008 | 1,107 | 0.22–0.37 |
| quiet | 172 | | 1,046 | 1,162 | 0.22–0.31 |
| 64, idle | 2,207 | 1,533 | 1,116 | 2,080 | 0.31–0.43 |
| quiet | 342 | 1,592 | 1,170 | 2,421 | 0.31–0.36 |
| 3, at 25,000/s | 294 | 6,750 | 4,389 | 4,553 | 1.14–1.61 |
| quiet | 207 | 6,626 | 4,345 | 4,517 | 0.95–1.32 |
| 12 | 592 | | 4,864 | 7,237 | 1.09–1.81 |
| quiet | 247 | | 4,927 | 6,925 | 1.33–1.65 |
| 64 | 2,238 | 6,759 | 4,524 | 12,580 | 1.45–2.50 |
| quiet | 417 | 7,086 | 4,753 | 12,807 | 1.56–2.11 |

## What it shows

- **Packets already follow the nodes.** With 21 times the shards there are 22% more when idle, and as many under load. All heartbeats to a node share one message, and a turn's messages one write.
  Under load the longer beat helps, at a price: the p50 was 29 ms with 64 shards, and 5 with three.
- **Silencing 85% of the heartbeats saved no packet or message.** The CPU's ranges overlap; the medians differ by 0.04 core with 64 idle shards. A node of a grown cluster has three click replicas, and not 64.
- **What does grow** are the calls inside those writes. When idle, that is each shard's tick, its comparison of digests and its deliveries. Under load it is a gateway's call to each shard, and the entries. The CPU that grows is mostly the syncs'.
