# Behind a TCP balancer, the Java client stays on a node that is cut off (open)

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

**Suggested fix.** Let a node that is not ready send `Connection: close` with a 503. That also frees shippers and earlier clients.
In the client, close a connection after a few 503s in a row, whatever the number of addresses. Closing after each would bring a wave of TLS handshakes with every election.
Until then, haproxy's `on-marked-down shutdown-sessions` should avoid it; that was not tried.

**Script.** `system-tests/src/test/resources/known-issues/connectors/client_stays_on_cut_off_node.py`.
