# A slow or dead machine: each target and its figure

The aim was that nobody feels one slow or dead machine. The mechanisms are built. **Only one target for latency was met in all three runs.**

The targets are for five 4-core machines with five replicas, TLS, the routing client, 250,000 attempts and 5,000 reads a second. All figures are of such machines, on shared hosts, with exact totals.
They are from [the release's runs](release-0.4.0-machines.md), or where marked †, from [later ones](restarts-and-replacements.md) on noisier hosts. [Sizing](figures-that-left-the-manual.md#five-machines) has plain HTTP beside the former.

## Latency

| condition | target, ms | writes' p99 | reads' p99 | result |
|---|---|---|---|---|
| Healthy | 20 | 34, 44, 31 | 29, 45, 27 | Missed |
| One has 50 ms more delay | 1.5 times healthy | 27, 27, 31 | 25, 26, 30 | **Met** |
| One loses 2% | The same | 40, 108, 61 | 33, 84, 46 | Met once |
| One has a slow disk | The same | 31, 34, 67 | 29, 32, 63 | Met twice |
| One stops for 200 ms in 300 | The same | 34, 52, 60 | 27, 58, 43 | Met twice |
| One is starved of CPU | The same | 32, 157, 43 | 30, 129, 38 | Met twice |
| One loses power | 50 | 47, 42, 70 | 60, 33, 47 | Met twice by writes |
| Two lose power | 100, and no gap over 250 | 96, 293, 67 | 83, 962, 41 | Met twice; the other's gap was 405 |
| Two are replaced † | 50 | 298, 202, 158 | 4,506, 190, 331 | Missed |
| A rolling restart † | 50 | 84, 252, 76 | 69, 5,706, 53 | Missed |
| 1 million/s | 50 | 63, fell behind, 122 | 43, 6,930, 80 | Missed: 250,000/s holds, and 500,000 did once |

With 470 to 627 million attempts in a shard †, losing its leader and a second computing replica left a gap of 260 to 568 ms. Losing all that compute left 31 to 39 s.

The targets were to be reached on one machine first. `bench --fault` has the scenarios, with an emptied disk for a replacement. But no machine with 20 free cores ran them, and [the runs on six](2027-01-09-faults-on-one-machine.md) were at 50,000/s.

## The misses

| miss | what was tried | why it remains |
|---|---|---|
| Healthy | Routing by id, which saves a hop; [background work that gives way](../decisions/2027-01-06-giving-way.md) | A confirmation needs two round trips and a sync, after a linger of 5 ms. Bare, those had p99s of 9 to 15 ms each, and 3 to 6 |
| A slow machine, in 5 of 15 runs | [More probes, and the wait for a core](../decisions/slow-nodes.md); [reads that go round a queue](../decisions/reads-under-way.md) | The slow node was avoided within 6 s. In most bad runs a host took over a core from some machine, which no node can see |
| Lost power, in 2 of 6 | Elections after 160 to 320 ms, computing replicas first. Since those runs, a lost node's leads are spread; that was not timed | The election takes most of the 250 ms, and a shorter wait would start false ones on such a network |
| Two are replaced | [A steered rate of copies, from the idlest replica](../decisions/rate-of-copies.md) | Each commit needs all three survivors, so it has the tail of the slowest. They also warm replicas and give the copies. Those machines had 41 to 77 ms with no fault |
| A rolling restart | A third fewer moves of leads; no ledger lead for a replica that lags; three ways to compile sooner | About 24 leads still move, each holding up a shard for 0.1 to 0.3 s, and a new process runs a leader's code before it is compiled. That alone is about 1% of the run's requests |
| Reads of seconds | The stall after a ledger's lead moved is mended | A client's connection carries one read at a time. Once reads average 100 ms, they queue in the client |
| 1 million/s | [Cheaper clicks](../decisions/why-not-four-million.md) | The bare round trip's p99 was then 22 to 326 ms, since the tunnel shares the cores. A lead that moves doubles its receiver's load |

## The mechanisms

| aim | state |
|---|---|
| A slow node is avoided within 5 s, and named | After 2.2 to 3.5 s, or 2.6 to 5.9 if it is starved. Time that a host takes is not seen |
| The client routes by id, and avoids slow nodes | [Built](../decisions/routing-client.md) |
| One full shard refuses only its own clicks | [Built](../decisions/admission.md) |
| A planned stop costs nothing | It cuts off no write (`PlannedStopTest`). Its shards wait for about 0.1 to 0.2 s |
| Failover is quicker, with no false elections | Usually within 250 ms in `FailoverTest`, and no election at up to 20% loss |
| Catching up uses what is free, and clicks don't feel it | Built, and right in a model. Neither half is shown on real machines |
