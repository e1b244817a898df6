# Behind a TCP balancer, the Java client stayed on a node that was cut off

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** Service goes on while a minority of nodes fails. `operations.md` offers "a load balancer in front that checks `/health/ready`"
in place of the nodes' URLs. Nodes serve TLS themselves, so a balancer that passes TCP through is a natural choice.

**How it showed.** `import -` sent through haproxy in `mode tcp`, which checked each node every second. Its node was cut off from the other two,
but not from haproxy. That node reported not ready, and a new `import` through the same balancer was confirmed. The running one
got its next click confirmed in none of the 45 s that the script waits. That was so in two runs of two. With the node killed as well, it went on.

Nothing confirmed is lost. By the code, the client stays there for as long as the cut lasts: its items come back as `RETRY` after ten minutes, and a Kafka
task stays `RUNNING` while its clicks age. The same should hold for a removed machine that answers `shut_out`. Those cases were not run.

**Cause.** After a 503, `ConnectionPool.Connection.channelRead0` closes the connection only if `turnToAnotherAddress` succeeds, and `Addresses.avoid` refuses
when the name has one address. The connection goes back to the idle ones, and `dispatch` takes the warmest, which is that one.
The node doesn't close it either. A TCP balancer chooses a node only for a new connection.

**Fix.** The client closes a connection, and all idle ones to that URL, once it has had three 503s for each connection in use.

**Failed attempts.** The first counted only 503s in a row, and failed the test, in which health checks on that connection succeed. The second counted for each connection alone.
It passed the test and failed behind haproxy. By the code, `import` takes turns among several connections, and a cut-off node takes seconds for each 503.
 Closing after each would bring a wave of TLS handshakes with every election.

**Not done.** A node that is not ready could send `Connection: close` with a 503, which would also free shippers and earlier clients. Nobody has tried whether shippers get stuck so.

**Test.** `ProxyAnswersTest.aConnectionThatABalancerHasGivenToACutOffNodeIsLeft`.
