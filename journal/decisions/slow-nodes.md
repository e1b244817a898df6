# Slow nodes, planned stops and quicker failover

**Problem.** With 50 ms more delay on one node of five, the median confirmation went from 25 to 139 ms. With 2% loss, the p99 went from 45 to 220. The node kept its leads, since all
four watchers had fixed limits of 0.2 s and more. With no leads and no clients on it, the cluster was as fast as a healthy one. [The design](../../docs/internals/health.md) does both.

## Options

None of the losers was built.

| question | chosen | rejected |
|---|---|---|
| Who judges? | Each node judges itself, from its peers' times. It must pass its leads on itself anyway, and a bad view harms only its owner | The control leader may be the slow one. A matrix on every node grows with the square of the nodes |
| What is timed? | Lone probes on a connection of their own, so that a lost packet shows as 200 ms | Raft's own answers: a later packet hides the loss, and clicks' queues look like faults. The kernel's count of resent segments includes the clients' networks |
| Does a slow node make `status` fail? | No. It is named, and has an alert | `status --wait` would never end in a cluster with one distant node |
| How soon is a leader given up? | 160 to 320 ms, by the probes' recent peak | A fixed 160 ms leaves no room for a busy machine, or for 0.3.0's heartbeats of 100 ms |

## In the simulation

Seconds until the node leads nothing and all avoid it: median, and worst. There were 30 seeds, and 100 for loss. No node was cleared in the 20 s that followed.

| fault | five nodes | three |
|---|---|---|
| 50 ms of delay | 2.5; 2.7 | 2.5; 2.7 |
| 2% loss | 3.5; 6.3, and 3 over 5 s | 4.4; 10.9, and 30 over 5 s |
| A disk of 50 ms | 2.9; 3.1 | 2.9; 3.1 |
| Stopped for 200 ms in 300 | 2.9; 3.3 | 2.9; 3.3 |

With equal loss of 0.1, 0.3 or 2% on all nodes, nobody was avoided in 60 minutes on five nodes. On three, a node was in 2 of 60, both at 0.3%.
A silent leader was replaced after 126 to 206 ms in 80 seeds.

## With real processes

`bench --nodes 5 --tls --routing --rate 50000 --reads 1000`, on six cores of a busy machine. Each row is **one run** of 12 to 15 s unless it says otherwise, and the compiler was
still at work. Every run was exact. The aim of 250,000/s with 5,000 reads/s was not run. The two groups are of different builds.

| fault | avoided after, s | writes p99, ms | reads p99 |
|---|---|---|---|
| *The nodes share the cores* | | | |
| 2% loss | 4.3 | 34 | 19 |
| Slow disk | not recorded | 35 | 21 |
| Stop-and-go | 2.7 | 46 | 33 |
| Starved | 2.8 | 37 | 21 |
| One silent; the slowest click took 218 ms | | 32 | 17 |
| Two silent, plain HTTP, 20 s; the longest gap was 210 ms | | 177 | 155 |
| A rolling restart, 75 s, with the cores full of starting JVMs | | **200** | 169 |
| *One core a node* | | | |
| None | | 46 | 51 |
| Delay, with avoiding switched off | never | 178 | 165 |
| Delay | 2.9 | 43 | 35 |
| Slow disk | **never** | 651 | 1,428 |
| Overload: 900,000/s offered for 30 s, plain HTTP | nobody was | | |

## Loss, found sooner

The long cases above waited for the first lost probe. Ten probes a second on each link meet a loss of 2% about every 0.6 s on five nodes, and every 1.25 s on three. A node now sends about 80 a second, however few links it has.
Seconds until it is avoided, over 100 seeds: median, worst, and how many took over 5.

| probes | five nodes | three |
|---|---|---|
| Ten a second on each link | 3.5; 6.0; 5 | 4.0; 9.5; 14 |
| **77 a second in all** | 3.0; 4.5; 0 | 3.5; 4.5; 0 |
| 125 | 3.0; 4.0; 0 | 3.0; 4.6; 0 |

A link has one probe under way, so a long round trip allows few. With 30 ms on a crowded machine, real nodes took 9 s in one run before the change, and over 20 s in one after it.

## A starved node

On separate machines, a node beside 64 busy loops was never avoided. Its answers take tens of milliseconds, which is seldom three times what a noisy network gives its peers.
Probes now also carry how long the node's loop waits for a core, by Linux's count. We divide that by the loop's work. A share of the time would blame the busiest of equally crowded nodes, and clear a node once it is idle.

On one machine, 16 busy loops raised it from 20 ms for each 10 ms of work to about 150, beside the peers' 37. The node was avoided after 2.9 s. On five machines that took 5 s, and
the writes' p99 was 32, 157 and 43 ms in three runs.

That count leaves out what a host takes from a virtual machine. On thirty machines, one that lost 1.9 of its 4 cores was avoided, cleared once idle, and given a lead again. It then fell seconds behind, and was not avoided for 80 s.
Its own work probably excused it. That is not mended.

## What failed

- **The longest round trips hide a delay while all cores are busy.** The first real run needed 11.7 s. The shortest ones are now compared too.
- **Probes 10 ms apart found 2% loss too late.** They now go every 6 ms after a sign of loss.
- **Hurrying only when a link was worse than the others biased the comparison.** With loss everywhere, the node that probed most looked worst. Now any lost packet makes a node hurry.
- **The excuse for overwork was too wide,** and **two slow nodes took turns at being avoided.** [A later check](../measurements/2027-01-08-slow-nodes-and-routing.md) traced and mended both.
- A node that can send no data is not avoided, only not ready, so it still gets a lead at growing intervals.

The probes' times also steer [the rate of copies](rate-of-copies.md). [The targets](../measurements/slow-and-dead-machines-targets.md) are set beside their figures.
