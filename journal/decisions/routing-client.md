# A client that routes by id

A request through a gateway touches every shard, so one slow or dead leader holds up all requests. And a node that has passed on its leads still slows the requests that are sent to it.
[The manual](../../docs/client.md#routing) says what the client does. These were the choices; except where figures are given, they are reasoning.

| question | chosen | not chosen, and why |
|---|---|---|
| How a client learns that its routes are stale | It asks once in 20 requests, at most twice a second, and sooner after a failure | A header on each write's answer. That touches the hottest path, and a timer is needed anyway for added nodes |
| What the routes name | Ranges of the 32-bit key | A node for each of 512 partitions, since a hand-over may cut inside one |
| Whether a load balancer is in the way | Routes count only if the answering node's URL is the one that was asked | An option, which would be wrong by default for someone. The price is that an alias such as `localhost` doesn't route |
| Which new URLs get the token | Only HTTPS under the user's own CA file | The JVM's authorities vouch for whoever has a name now. Other ports of the same host may be anybody's |
| Which calls go to learned nodes | Batches, and advertisers' reads | All: `status --url` means that node |
| Order across maps | An id's later item joins the very batch that has its earlier one, or waits for its outcome | Flushing at each new map, which is not enough for batches under way |
| How the client notices a slow node | By health checks, against the median node | By writes. Their time is the shards', and a shunned node could be tried again only with real clicks |
| When to hedge | Late, and overtaken at its node or that node silent | Late alone. Most lateness is the shard's, where a copy doesn't help, and each copy is archived as a duplicate |
| A hedge's outcome | The first 200 wins, and its duplicates have the code `hedged`. Any other answer waits for its rival | The first answer of any kind, which could reject a click that the other copy stores |
| After 429 | A window for each node, cut to four fifths and growing by a twelfth in a round trip | Only each request's own pause. A node then reads the sender's whole buffer every 1.2 s |

## Under faults

Three nodes on six cores, TLS, 150,000/s, 12 s with one node away for 4 s. One run each on a very busy machine, all exact. Routed times are of each click, with its linger.

| fault | client | p50, ms | p99 | longest gap | reads p99 |
|---|---|---|---|---|---|
| Killed | plain | 14 | 332 | 392 | 194 |
| Killed | routing | 16 | 304 | 115 | 254 |
| Paused | plain | 12 | 382 | 364 | 556 |
| Paused | routing | 14 | 103 | 51 | 147 |

The lost leader's own clicks still wait for the election. In so short a run they can be over 1%.

## The sender's CPU

Against the stubs in [`experiments/client-rate`](../experiments/client-rate), on a machine with a load of 100 to 200. Nanoseconds a click, of the whole process.

| sender | before | after |
|---|---|---|
| `submit` from one thread, with making each `Click`, on four cores | 1,308 to 1,390; 1.05 million/s | 936 to 996; 1.5 million/s |
| The same on two cores | 1,712 to 1,740 | 1,046 to 1,088 |
| The generator, plain, in requests of 100, on two cores | 705, 633 | 740, 598; 2.4 to 2.9 million/s |
| The generator, routing, in requests of 500, on two cores | | 458, 452; 3.4 million/s |

- The gain of `submit` is from writing the JSON directly, and not through a Jackson tree. Routing and the new `Batcher` alone were within the noise: 1,446 and 1,520 against 1,506 and 1,602.
- What is left is a future, a map entry and two locks for each item, and the cache misses of settling them on another thread. `openBatches` has none of those, and the generator uses it.
- For the plain generator I removed a timer for each request, checked lines in place, and wrote four digits at a time. Its profile promised about 120 ns. **None showed**, perhaps because routing's further futures cost as much.
- Before those three changes, the generator on four cores kept 4 million/s routed with a p99 of 11 ms, and fell behind at 3.8 million/s plain. So give plain HTTP six cores for that rate.

## The window over a distance

Across a continent, senders fell from 900,000 to 8,000 attempts a second after refusals. A burst of them cut the window to nothing, and it regained a twelfth in a round trip.
It now keeps the recent rate times the quickest round trip, and grows faster with the time since the last refusal.

These are requests taken a second, in `NodeWindowTest`'s simulated node, which can take 1,000. Each cell has before and after.

| round trip, ms | refusals at its capacity, a second | it refuses all for 200 ms in each second | it refuses 3% | 10% | s until full use after a long refusal |
|---|---|---|---|---|---|
| 0 | 5, 6 | 341, 549 | 645, 759 | 130, 141 | 1.5, 0.9 |
| 10 | 4, 12 | 79, 668 | 456, 572 | 108, 109 | 1.5, 1.2 |
| 70 | 15, 39 | 750, 848 | 165, 383 | 25, 80 | 5.4, 1.8 |
| 150 | 22, 59 | 690, 831 | 86, 394 | 17, 67 | 12.3, 2.7 |

Refusals that come whatever this sender does still slow it greatly, near or far. That is what lets an overloaded node recover.

**Not built: a share of the buffer for each node.** Ids are hashed, so every writer meets the full node within a few clicks, and would block there all the same. The only ways on are
more memory, or handing those clicks back unsent, which turns back pressure into loss for a program that doesn't expect it. So a node that stays too slow still paces its sender.
