# Fair shares for tokens

## The problem

A token sent 2,000 clicks a second, and alone had a p99 of 34 ms. Beside another's flood of 2 million, six runs on 0.4.1 gave 0.7 to 19 s, and it got 429 in four.
Admission knew shards and no tokens, `Retry-After` spread the flood's waits over everyone, and a loop read sockets in the order in which they were found.

## Options

| question | option | why, or why not |
|---|---|---|
| Who is modest | Under an equal share of the active tokens | 10,000 dashboard tokens would shrink every sender's share to nothing |
| | **Under three quarters of the token behind the average byte** | One pass of sums, ten times a second. A lone token is never modest, so it pays for nothing |
| Admission | Count each token's items at each shard | A map lookup for every few clicks on a wide cluster, and a new rule in `ItemLimit` |
| | **A second lane with its own limit,** as replays have | No new rule. It is used only while the first is crowded, since it doubles the messages |
| Sockets | Select again after each 4 ms, and sort what is found | A select gives 1,024 of thousands, and costs a saturated loop an estimated 7% |
| | **A second selector that has only the favoured sockets** | It is asked only while the loop is behind |
| `Retry-After` | A record for each token | A thousand equal flooders would each stay under the rate at which waits grow |
| | **One second for the modest** | |

Only the chosen options were built.

## Measured

`experiments/fair-tokens/flood.sh`: three primed nodes on four cores, data in memory, 2 million a second offered, and 0.5 to 0.8 million confirmed. The builds alternated.
Another test ran on other cores, and from the third run on so did processes that a failed one had left, so the times are rough. The flood's totals were exact.

| the modest token, within the flood | before | after |
|---|---|---|
| 429s | 360, 201, 131 | 0, 0, 0 |
| p50, ms | 706, 758, 707 | 219, 320, 284 |
| p99, ms | 5,071, 4,587, 3,375 | 904, 1,125, 1,005 |
| p99 from before the flood began | 4,422, 5,669, 4,342 | 1,401, 1,900, 1,270 |

**The target of 150 ms is missed.** What is left was not traced. By the code, a modest message still waits behind the flood's in the link to the leader and in the leader's queue, and shares
its entry, which under overload is large. A leader that has over 1.5 s of writes waiting refuses all alike, and did so on starved cores.

## Passing the leader's queue

| option | why, or why not |
|---|---|
| A lower `ItemLimit` for the flood | It is at rest in most floods, since the senders' connections keep the queue under 200 ms. A quicker one would refuse in every failover |
| Hold the flood's messages at the gateway, in a window | It shortens the links' queues too. But a disk that turns slow would shrink the window for good, and hide that from `ItemLimit` |
| Take small messages first | A flood has small ones too. They would be its quickest answers, and `ItemLimit` would see no queue |
| **Mark the modest lane's messages, and keep entries short while those come** | Chosen. Each kind gets the same number of rows of an entry, so neither starves. The lane is now used as soon as there is a queue, and the leader bounds its backlog apart |

`flood.sh` on a quiet machine, with [a trace](../experiments/detours/sit.sh). **Each row is one run,** and all were exact. The modest token got no 429.

| nodes' cores; offered | build | flood confirmed, million/s | modest p50, ms | p99 | of its mean: in the gateway; at the leader; one commit |
|---|---|---|---|---|---|
| 4; 2 million | Before | 0.96 | 215 | 1,038 | 155 to 277; 36 to 82; 17 |
| | After | 0.89 | 200 | 573 | 127 to 202; 35 to 48; 17 |
| | After, with entries of 10 ms | 0.79 | 196 | 726 | 137 to 252; 28 to 56; 13 to 24 |
| 9; 5 million | After | 1.84 | 86 | 334 | 65 to 111; 26 to 42; 12 |

**The target of 150 ms is still missed, and our guess was mostly wrong:** the leader's queue was a quarter of the wait. In `ModestWritesTest`, where it is all of it, 300 ms become under 80.

On three busy cores we timed the rest, in ms: 11 in the network loop's tasks, 6 until the round ends, 14 between the nodes, 4 in the replica's tasks, and two commits of 19 with only 1,100 rows each. One message took 59, and a request,
which waits for the slowest of three, 114. No one queue is long. A click passes about ten threads, and with every core busy each waits for one. Only leaving cores idle would end that, which costs the flood's rate.

One more run of 5 million, on the release's code and nine cores of **unprimed** nodes that had just started, was cut off by its time limit. Only the sender that began before the flood had reported: a p50 of 120 ms, a p99 of 2.3 s, and **42 answers of 429.**
It was not traced, and the flood's totals were not read. A leader with over 1.5 s of writes waiting may explain it, as above. `flood.sh` now gives its generator a fixed heap, since [a growing one sends in bursts](what-feeds-an-overload.md#the-generators-heap); the tables are from before that.
