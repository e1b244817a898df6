# A leader that woke from a pause passed a backlog

**Found by** the independent check of [the catch-up amid faults](../replicas/2027-01-10-flapping-node-holds-the-time.md), made by a model. It is new with that fix.

**The promise.** A sender that works through its backlog in order, and retries at least every 50 s, [loses none of it](../../../docs/time.md) to `too_old`.

**How it showed.** Three real nodes were stopped for 20 h, and then each was offered live clicks. A click shard's leader got `SIGSTOP` 45 s after the start, and `SIGCONT` at 915 s.
A sender that was 12 h behind the stop began at 70 s, and the other two nodes confirmed its clicks. Seconds after the pause, all three were 29 h past its front, and its clicks were `too_old`.
That happened in one of [two runs](../../measurements/the-catch-up-amid-faults.md), so it looks like a race. One run of the fix's parent lost none.

**Cause,** by the code. After a pause of its own, `Peers` used to hand the clock no leads. Now it only says that they are not whole, which ends the calm view but not the long one.
The node still believes in its old lead, so the pause counts as ten minutes of watching. One live click that waited in its sockets then makes the step.

**Fix.** None yet. In `Peers.clickLeads`, failures should not count as told when `mayBeStale` is set.

**Test.** None. `BacklogTest`'s model pauses no node.

**Ended** by [undoing the commit](../replicas/2027-01-10-flapping-node-holds-the-time.md#the-long-view) that brought it. No release had it.
