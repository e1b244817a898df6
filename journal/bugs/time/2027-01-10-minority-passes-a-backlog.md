# The small side of a partition passed a backlog

**Found by** the independent check of [the catch-up amid faults](../replicas/2027-01-10-flapping-node-holds-the-time.md), made by a model. It is new with that fix.

**The promise.** A sender that waits for one shard [holds the time](../../../docs/time.md), and no node has the long view while a shard goes on under a leader out of its reach.

**How it showed.** Five real nodes with `replicas=3` and five click shards were stopped for 20 h, and then each was offered live clicks. From 150 s to 940 s after the start, two voters of one shard were cut off from the other three nodes.
A sender that was 12 h behind the stop used those three, and repeated its waiting rows every 7 s. At 900 s the small side leapt to 29 h past its front, while the large side stayed at 12.5 h.
When the links healed, all took the later time, and the backlog was `too_old`. [The runs](../../measurements/the-catch-up-amid-faults.md) include the fix's parent, which lost none.

**Cause.** A shard with no leader in reach no longer ends a node's view, since the sender's node is meant to tell of its failed clicks. But that node is out of hearing.
`DistantLeaders` notices a leader out of reach only through a replica in reach that goes on applying entries, and in a full partition none does.
It takes fewer replicas than nodes. By the code, the large side passes a sender on the small side in the same way.

**Fix.** None yet. The long view could end while a click shard has had no leader in reach for a minute and some node is out of reach. That was not built. Live clicks would again wait a day for a shard whose nodes stay down.

**Test.** None. In `BacklogTest`'s model, the node that takes the requests is heard by all or by none, and the clock is told which.

**Ended** by [undoing the commit](../replicas/2027-01-10-flapping-node-holds-the-time.md#the-long-view) that brought it. No release had it.
