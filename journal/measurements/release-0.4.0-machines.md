# Release 0.4.0 on five and thirty machines

## The questions

[The first runs](separate-machines.md) were single ones, and led to fixes that one machine can't confirm.

1. On thirty machines grown from three: which rate stays within a p99 of 100 ms, do clicks feel the growth, and how long does a full-size day take to seal?
2. On five: do writes and reads still feel a machine that is slow or silent?

[Sizing](figures-that-left-the-manual.md#five-machines) has the figures. This page has their method, targets and causes. [Later runs](growing-to-thirty.md) replace those of the growth and the seal.

## How it was measured

With [the rig](../experiments/machines). A run on five is `NAME,rate=250000,reads=5000,warm=20,seconds=20,gap=12`, from one 8-core generator. On thirty it is
`NAME,rate=N,warm=20,seconds=20,options=--threads 3`, from eight. `way=plain` gives plain HTTP, with no load balancer. No run was repeated or dropped, but for each cluster's first, which warmed it.

| runs | commit | note |
|---|---|---|
| Five machines | 21c22e65 | The three sets ran at the same time. A machine without power was cut off first, so it was silent |
| Thirty: rates and the seal | 64d0c47c | One cluster. The first two runs of each rate made up the day, and the third followed its seal |
| Thirty: growth | 149c08cf | Other machines, and eight 2-core generators with the routing client. The 90 s that count end 10 to 15 s before the growth does |

No earlier release ran on the same machines, so differences from earlier figures include the hosts' noise.
Not run: `nodes replace`, for which emptied disks stood in, and the loss of both computing replicas with a full day's ids. The restarts did not wait for health, as the manual advises.

### The bare round trip and sync

These are p99s in ms, of a UDP echo and a 4 KiB `fdatasync` on the servers during each run, without a machine that was slowed on purpose.
In the power cuts some echoes went to the dead machine, so those rows give the round trip's median.

| run | round trip, routing | sync | round trip, plain | sync |
|---|---|---|---|---|
| Healthy | 10, 11, 10 | 4, 5, 4 | 12, 9, 17 | 4, 4, 5 |
| Healthy, a second time | 9, 15, 10 | 4, 6, 3 | 28, 15, 11 | 13, 7, 3 |
| 500,000/s | 29, 13, 12 | 10, 5, 4 |  |  |
| 1 million/s | 46, 326, 22 | 14, 44, 6 | 29, 20, 28 | 7, 5, 8 |
| Delay | 8, 9, 8 | 3, 2, 3 | 22, 33, 20 | 8, 13, 7 |
| Loss | 13, 20, 17 | 6, 7, 11 | 14, 9, 28 | 5, 4, 13 |
| Slow disk | 10, 8, 15 | 5, 4, 6 | 26, 9, 9 | 7, 3, 4 |
| Pauses | 9, 11, 36 | 3, 3, 17 | 20, 12, 26 | 10, 5, 10 |
| Busy loops | 8, 32, 10 | 3, 18, 3 | 18, 15, 20 | 10, 6, 8 |
| One loses power | 2.4, 2.2, 3.4 | 5, 4, 8 | 2.4, 2.0, 2.2 | 5, 4, 4 |
| Two do | 3.4, 2.7, 1.7 | 7, 4, 3 | 3.6, 2.0, 2.8 | 9, 3, 4 |
| Empty disks | 11, 24, 14 | 4, 8, 4 | 16, 35, 22 | 5, 17, 8 |
| Restarts | 15, 16, 22 | 6, 6, 7 | 21, 32, 12 | 7, 10, 5 |
| Thirty: 4 million/s | 16, 15, 18 | 6, 6, 7 |  |  |
| 8 million/s | 32, 16, 26 | 10, 5, 8 |  |  |
| 12.5 million/s | 32, 27, 30 | 6, 6, 6 |  |  |
| 2 million/s |  |  | 26, 20, 15 | 8, 7, 5 |
| 6 million/s |  |  | 26, 22, 33 | 9, 6, 10 |
| Growing | 16, 14, 11 | 7, 6, 6 |  |  |

## Against the targets

| target | result |
|---|---|
| Five, healthy: 20 ms | Missed: 26 to 49 |
| A slow machine: within 1.5 times the healthy p99 | Met in 10 of 15 runs with the routing client, against the same set's first healthy run: always for delay, and once or twice for each other fault. The worst was 3.6 times. Reads now follow writes, where they took 0.6 to 2.5 s |
| One loses power: 50 ms | Met twice; the third had 70 |
| Two do: 100 ms, and no gap over 250 | Met twice; the third had 293, and a gap of 405 |
| Two replaced, or a rolling restart: 50 ms | Missed: 63 to 165 |
| Five: 1 million/s within 50 ms | Missed: 250,000/s, and 500,000 once |
| Thirty: 12.5 million/s routed within 100 ms | Missed: 4 million, and in one of those runs a generator was far over it |
| Thirty: 6 million/s plain within 100 ms | Missed: no rate that was tried |
| Growing: 100 ms | Missed: 219 to 240 |
| A full day sealed in 60 s | Missed: 118 s. Half a day had taken 424 s, with no grace |

## The bottlenecks

1. **Time that the host takes.** On five, the runs with the worst tails were mostly those in which some machine lost over a core. A node can't see that as waiting for a core.
   In the worst run at 8 million/s, a machine that lost 1.9 cores had been avoided, seemed sound once idle, got its lead back and fell behind.
2. **A moved lead doubles a load.** At 12.5 million/s the median machine had 1.5 cores free. But two to four nodes had given up their leads, and their receivers led two or three shards.
   Growth puts three shards on the same three nodes, so a lead has only two places to go. At 1 million/s on five, two machines lost 1.9 and 2.5 cores and were avoided, and the other three confirmed 708,000/s.
   More shards a node should soften this, and were not tried.
3. **Fan-out, for plain HTTP.** A node sent 8,000 packets a second at 2 million/s, against 3,500 at twice the rate with routing. And each request waits for the slowest of nearly all shards.
4. **The hand-over's pause.** Each of the 27 openings took a median of 0.15 to 0.2 s, and at most 0.4. Senders of 31,000/s don't route on thirty nodes, so each of their batches waits for the one paused range.
   Before the pause was shortened, one run's slowest confirmation took 1.1 s. That run's p99 of 165 ms is no better, since 60 of its 160 s had no growth.
5. **One lost head start** made [the seal](../decisions/recounts-side-by-side.md#a-head-start-thrown-away) about 80 s later. Its likely cause has been mended since, and the run was not repeated.
6. **The check after a seal.** Half a minute after it, each node's `query` threads took 1.1 cores, which the third run at 8 million/s met. That is probably the replicas' [check of their digests](../../docs/internals/mending.md); it was not profiled.
7. **A node that has just started** compiles for a minute: in the worst routed run of restarts, that was the busiest kind of thread. Reads' tails of seconds, then and beside emptied disks, were not traced.

Slow nodes were avoided after 2.2 to 3.5 s, and starved ones after 2.6 to 5.9 s. We expected the ledger to show at 12.5 million/s, but its freshness p99 stayed at 10 s.

## What breaks first

This is reasoning from these runs. Nothing larger than thirty machines ran this release.

**At 100 nodes,** the tail does. About one machine in ten was too slow at full rate, so some three that share their shards will often have two such, and the third then leads everything.
Plan on a third of the saturated rate, as on thirty, until leads are finer and spread over more nodes. Next is growth: at 3.3 s a shard, one at a time, small senders feel it for five minutes.
A seal waits for its slowest shard, so a restarted recount becomes a nightly event.

**At 1,000,** fan-out does. Hardly any sender is large enough to route, and a gateway would send 10,000 messages a second to 512 shards. About 11,500 packets a second already cost these machines
a core outside the node. That needs two tiers of gateways. Half the nodes would lead nothing, since there are at most 512 shards. [An earlier list](scale.md#what-would-break-first-at-1000-nodes) has the rest.
