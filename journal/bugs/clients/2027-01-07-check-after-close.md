# Closing the Java client could print an uncaught exception

**Found by** the independent check of the clients, made by a model, which saw it once.

**How it showed.** `close()` printed a `RejectedExecutionException` from `Nodes.watch`. No outcome was affected.

**Cause.** By reading: a round of health checks that is due still runs while the client's threads end, and hands its check to a thread that takes no more work.

**Fix.** The round ends there, as requests already did.

**Test.** `NodesTest` runs a round after the close, and got that exception before.
