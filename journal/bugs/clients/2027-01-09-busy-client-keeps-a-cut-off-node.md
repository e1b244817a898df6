# Behind a TCP balancer, a busy Java client kept its connections to a cut-off node

**Found by** the independent check of the fixes for clients and connectors, made by a model. It is what [the earlier fix](2027-01-09-client-stays-on-a-cut-off-node.md) left.

**The promise.** Service goes on while a minority of nodes fails, also through "a load balancer in front that checks `/health/ready`".

**How it showed.** A client sent through haproxy in `mode tcp`, and its node was cut off from the other two. Nothing was lost or counted twice.

| the client | during a cut of 70 s |
|---|---|
| 3,000 clicks a second, all through that node | Nothing was confirmed for 10 s. Until the cut ended, clicks took up to 62 s and reads 16 s |
| 5 a second, all through that node | Clicks took up to 29 s and reads 20 s, to the end |
| 1,000 a second, in round robin | Clicks and reads took up to 12 s, to the end |
| Through `mode http`, or with the nodes' URLs | Under 0.2 s, from at most 15 s after the cut until it healed |

In the script, a quarter of the clicks that were submitted over 40 s after the cut took over 3 s. With haproxy's `on-marked-down shutdown-sessions`, none took over 125 ms.

**Cause.** `ConnectionPool.Connection.shouldTryAnotherNodeAfter` closes the connection that brought the last 503, and the idle ones. But a cut-off node takes 4 s over each 503, so its connections are
the busy ones, and those that are closed are mostly sound. As a bad one comes back it is the warmest, and takes the next request. So about one goes in 12 s, of dozens.

**Fix.** When the count is reached, each busy connection closes too if its answer is a 503. A sound one stays.

**Test.** `BalancerTest`. In the check's script, through haproxy, the slowest of 38,204 clicks then took 162 ms.
