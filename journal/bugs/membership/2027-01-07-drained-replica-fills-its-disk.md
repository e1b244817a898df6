# A drained replica filled its disk with a copy, and never went

Superseded by [rows that are set aside](../../decisions/set-aside.md).

The fix for [a drained witness](../lost-history/2027-01-07-fork-witness-drained.md) brought it.

**Found by** the independent check of that fix, made by a model, on real nodes.

**How it showed.** A node is drained while it is down. The shard changes its leader and grows by over 32 MiB. The node returns with room above `disk.reserve`, but less than that growth. It copied the leader's checkpoint,
filled its disk, and tried again every 3 s. No fork was needed.

**Cause.** It asked whether the disk was low now, and not whether the copy fitted. Once begun, the copy had to succeed before the replica could go.

**Fix.** It [compares without a copy](../lost-history/2027-01-07-drained-witness-low-on-disk.md), and gives up any copy that is under way.

**Tests.** `ForkTest.aDrainedReplicaGoesThoughItsCopyFillsTheDisk` and `DrainedReplicaTest.withNoForkItGoesAndStoresNothingAgain`, both seen failing. The simulated disk stayed full even once the replicas were deleted; it now has room then.
