# A log that hung froze its node, which still said ready

**Found by** the independent check of the core, made by a model.

**How it showed.** Writes hung on a disk that also held the node's log. The others served on. This node took connections, answered `/health/ready` with 200, and answered no write, so a load balancer kept it.

**Cause.** The logger writes on the calling thread. The very line that reports the stalled disk blocked the node's loop, which runs every deadline and the view that readiness reads.

**Fix.** A node's standard error goes through `LogStream`. A line is waited for 20 ms at most, and not at all behind another. Up to 4 MiB wait, and then lines are dropped and counted.
An appender that never waits would lose the last lines before a crash, which are the ones most wanted.

I first put it in place after the start, so that a failed start's message could not be lost. The independent check of that fix, made by a model, started a node whose log already hung, and it froze as before.

**Cost.** A log that hangs for long loses lines, the audit log's among them. Before, it stopped the node.

**Test.** `LogStreamTest`.
