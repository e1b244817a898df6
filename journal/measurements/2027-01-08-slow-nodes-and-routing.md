# A check of slow nodes, planned stops and the routing client

Real nodes with TLS, on one machine with a load of up to 150. **Each figure is from one run.**

## The slow disk that was never avoided

With five nodes on one core each and 50,000/s, a log of every round showed the cause. The slow node counted as overworked in every round under the fault, which excused a disk of 90 ms beside its peers' 6.
Its timer was mostly only 6 to 29 ms late, so waits for the core could not explain that.

The logged rounds of that run, and of an overload with 900,000/s and no fault, were replayed under other rules. *Pause* is the timer's lateness.

| an overworked node's disk is judged | the slow disk is found after | nodes wrongly slow in the overload |
|---|---|---|
| Never, as before | never | 0 |
| As it is | 2 s | 2 |
| Less one pause | 2 s | 0, with one bad round |
| **Less two pauses** | 2 s | 0 |
| Less three | 7.5 s | 0 |

Judging the longest round trips as they are condemned a sound node. With three pauses off, one round of about 1,200 was bad. The rule also demands 150 ms, a lost packet's time, for slack. Real loss on full cores was not run.

| with the new rule | avoided, and leading nothing, after | writes p99, ms | reads p99 |
|---|---|---|---|
| Slow disk, primed nodes. It was 651 and 1,428, and with no fault 46 and 51 | 3.7 s | 46 | 48 |
| Slow disk, cold nodes. In the last 5 s sound nodes lost leads too, which was not traced | 4.0 s | 797 | 259 |
| 900,000/s offered, and no fault | nobody was | | |

## Two slow nodes and a dead one

Of five nodes, two stopped for 200 ms in every 300. Both were avoided after 3.2 s. A third was killed, which left room for one. That one was cleared 13 s later, and the other took its place.
Each witness had only two other peers, and took the worse for the usual one. Now a node that is already slow must match the better. Asking that of every node would condemn more nodes on a noisy network; that is reasoning.

Clicks took up to 280 ms meanwhile, and 791 at the kill, since the quorum needs a slow node.

## What held

One sender sent 2,000 to 8,000 clicks a second with a linger of 30 ms. Some had a dearer second copy, a void, or a void and its `RETRACT_IF_FOUND` right behind them, so any change of order would change the total.

| run | result |
|---|---|
| The routing client on 0.3.0's nodes; a rolling upgrade; a drain; a hand-over while drained; a node added; two more hand-overs; a node removed | 1.44 million clicks, exact. It learned of the added node |
| Twelve pauses of 100 to 200 ms, on three nodes in turn | Nobody was avoided. Ledger leads moved from 100 ms, and click leads from 130. The slowest click took 388 ms |
| SIGTERM under five connections with 1 to 200 pipelined requests | Each ended with `Connection: close`. All 58,697 answered clicks counted, and none of the 238 behind them |
| One click shard of five at its disk reserve | The manual's Python sender, 0.3.0's Java client and this one were all exact |

A node that starts cold on a crowded machine was found slow three times, for 15 to 21 s where that was timed. It did answer in up to 777 ms. But its reason wandered from pauses to the network and the disk.
