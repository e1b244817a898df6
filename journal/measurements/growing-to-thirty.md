# Growing to thirty machines, against its targets

## The questions

One machine has no real round trip, and no room for nine new groups of nodes or a full day. So these need thirty:

1. What is the p99 while three machines grow to thirty at 250,000 attempts/s, now that the hand-over's pause is shorter?
2. How long after its cut is a full-size day sealed, now that a recount keeps its head start?

## How it was measured

With [the rig](../experiments/machines), on thirty primed 4-core machines with TLS, three replicas and twelve ledger shards, and eight generators. The build was d80e9f99, and the earlier one 4895d3e2, both with [the trace](../experiments/growth).
The hosts took a quarter of a core from the median machine, and up to 1.9 from the worst. The network is a tunnel, whose round trip had a median of 2.5 ms and a p99 of 13 to 17. Times are the median generator's. Totals were exact in 500 advertisers.

A growth is `grow,rate=250000,warm=35,seconds=100,fault=grow,urls=3,options=--threads 1`. It is timed from the start of the new nodes. These are all runs, in their order, but for a first in which seven generators failed to start.

| build | timed, s | hand-overs in that time | p99, ms | the worst generator's | slowest write |
|---|---|---|---|---|---|
| New | 55 | 11 | 80 | 108 | 351 |
| Earlier | 85 | 16 | 218 | 248 | 677 |
| New, without the rehearsal | 55 | 10 | 214 | 245 | 716 |
| **New** | 100 | 27 | **139** | 155 | 451 |
| **New** | 100 | 27 | **121** | 135 | 301 |
| **New** | 100 | 27 | **109** | 123 | 563 |

Only the last three span a whole growth, which took 85 to 87 s. Their last 14 s flatter them a little. The earlier build ran once here, and had 219 to 240 in [three runs before](release-0.4.0-machines.md).

The last cluster then took 7 million attempts/s for 280 s, with a p99 of 144 ms, and 4.6 s at the worst generator. That day had 2.03 billion attempts and a grace of four minutes, with 25,000/s arriving.
Every ledger shard had written its statement 36 s after the cut. **At the first look, 55 s after the cut, the day was sealed,** with no adjustment. The seal's own moment was not recorded.

## Against the targets

| target | result |
|---|---|
| `nodes shards N` while serving, with the 25 simpler rules caught | [Met](../decisions/hand-over.md) |
| Clicks pause for under a second, and only in the range that moves | Met: 0.2 s as a rule, and 0.6 at most. But a request with one such click waits whole |
| `nodes add` of several, in one plan | [Met](../decisions/growing-in-one-plan.md). A fourth node that is added alone still takes replicas that a fifth gives back |
| A setting for ledger shards, and what three can take | Met: twelve by default. One took 1 million/s; the limit of three is derived |
| 3 to 12 nodes and shards under faults, with an independent record | [Two runs](2027-01-09-check-of-every-promise.md): counts and seals held, and one write was late |
| Messages grow with nodes, and not with shards | **Met for packets, and missed for the calls in them** |
| 12.5 million/s routed, within a p99 of 100 ms | **Missed:** 4 million. Not run again |
| 6 million/s plain | **Missed:** it is confirmed, with a p99 of 213 to 413. Not run again |
| A p99 of 100 ms while growing | **Missed:** 109 to 139, from 218 |
| A full day sealed in 60 s | Met in one run: 55 s at most, from 118 |

## Why the misses remain

| miss | tried | why it remains |
|---|---|---|
| Routed rate | [Larger batches, hedges by node, and fewer detours](separate-machines.md#the-bottlenecks) | The slowest machine sets the tail, while the median one has 1.5 cores free. A lead that moves doubles its receiver's load. More shards a node were not tried |
| Plain rate | One write a turn to each node, and a beat that grows with the shards | Each request waits for the slowest of nearly all shards |
| Growing | [Six waits removed](../decisions/a-shorter-pause.md), after five before | 27 pauses of 0.18 s are 6% of the growth, and a small sender's every batch meets them. What is left is a chain of round trips and syncs, most of which the rules demand |
| Calls | [Silencing the heartbeats](../decisions/quiet-heartbeats.md) | It saved no packet, and no CPU that we could show. Each shard still has its own entries, digests and deliveries |

[What breaks first at 100 and 1,000 nodes](release-0.4.0-machines.md#what-breaks-first) is unchanged.
