# Small senders reach few nodes

**Problem.** The client routed only if it had 32 clicks for each node in its linger: 153,600 a second on 96 nodes. Any smaller sender used one gateway, so every gateway called every shard on each beat.
On 96 machines that made the median six times longer.

**Chosen,** on twelve nodes or more. Up to three small batches go straight to their leaders, if the sender keeps those connections warm. More are divided among sectors, the leaders whose ids are equal modulo a power of two, and each goes through a node of its sector.
With *n* senders and *G* sectors a beat has *nG* requests and nodes² / *G* calls. A sender doesn't know *n*, but at a given load that falls as its own items grow. So the best *G* grows as the root of its items.

These are counts and not times. `SmallSendersTest` runs the client's own batching on a clock of its own, and counts a call for each gateway, leader and beat with items. Thousands a second:

| nodes, beat | senders × clicks/s | one gateway each: requests + calls | sectors of 32 items | **sectors by the root** |
|---|---|---|---|---|
| 30, 14 ms | 3,000 × 80 | 172 + 61 | 234 + 4 | 235 + 4 |
| 30, 14 ms | 250 × 1,000 | 42 + 61 | | 45 + 20 |
| 96, 48 ms | 3,000 × 80 | 172 + 136 | 235 + 5 | 236 + 5 |
| 96, 48 ms | 800 × 300 | 96 + 136 | | 169 + 62 |
| 96, 48 ms | 250 × 1,000 | 42 + 137 | 51 + 133 | 45 + 53 |
| 96, 48 ms | 100 × 8,000 | 20 + 188 | 20 + 47 | 40 + 22 |
| 96, 48 ms | 24 × 83,000 | 5 + 48 | 39 + 4 | 39 + 4 |

The smallest senders trade calls for requests, about one for one on thirty nodes. What they gain is a hop, and that a request waits for one shard. They pay with a connection to every node.
From 400 clicks a second a sender also lingers up to 20 ms, not 5. A client asks for the routes once in four requests for each node, since 3,000 senders would otherwise ask 6,000 times a second.

| not chosen | why |
|---|---|
| All small senders share a few gateways | It adds no request, but someone must choose their number by the load, and 170,000 requests a second need most nodes anyway |
| Gateways pass items through a second gateway, in a grid | It would serve plain HTTP too, with 2 × nodes^1.5 calls. It adds a hop, a beat and a node whose failure matters. **So plain HTTP senders still make nodes times shards calls** |
| Fewer click shards than nodes | A shard's leader is one thread, so that caps the top rate |

It has not been timed on separate machines. `load --routing --senders 3000` makes that traffic, though its senders share connections.
