# `writeTimeout` didn't bound a write that waited for a connection (K49)

**Found by** the independent check of the clients, made by a model. With no quorum and a `writeTimeout` of 10 s, outcomes and `close()` took 98 s.

**Cause.** A try's timer started once it had a connection, and the deadline was looked at only after a try. So each expired batch waited its turn and then held
a connection for 4 s. Reads had the same fault.

**Fix.** Every try of any request ends 5 s after the request's deadline, wherever it waits (`Nodes.send`), and one that has ended is never sent. The script's
slowest outcome is now 15 s.

Ending exactly at the deadline would give up on a try that a node is about to answer, and with a short timeout even on the first.

**Test.** `SlowLinkTest.writesThatWaitForAConnectionEndWithTheirTime`.
