# The client tried each connection that a firewall had forgotten

**Found by** the independent check of the clients, made by a model.

**How it showed.** A pause of one node left 53 idle connections, and a firewall then dropped their packets. The next click came back as `RETRY` after 605 s, though a new connection was answered at once.

**Cause.** The pool prefers an idle connection, and a timeout closed only the one that had met it. Each of the others cost another 17 s.

**Fix.** A timeout closes all of that node's idle connections. A limit on idle time would have to guess the firewall's, and does nothing for a load balancer that fails over.

**Cost.** After a timeout, new connections and their handshakes, two at a time.

**Test.** `SlowLinkTest.oneSilentConnectionCostsOneTimeoutHoweverManyAreIdle`.
