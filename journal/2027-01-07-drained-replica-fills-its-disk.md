# A drained replica fills its disk with a copy, and never goes

**Open.** The fix for [a drained witness](2027-01-07-fork-witness-drained.md) brought it. That fix stays, since the old bug lost clicks and this one loses none.

**Found by** the independent check of that fix, made by a model, on real nodes.

**How it shows.** A node is drained while it is down. The shard changes its leader and grows by over 32 MiB. The node returns with room above `disk.reserve`, but less than that growth. It copies the leader's checkpoint,
fills its disk, and tries again every 3 s. It is never ready. No fork is needed.

**Cause.** `ReplicaKeeper.mayCopy` asks whether the disk is low now, and not whether the copy fits. Once begun, the copy must succeed before the replica may go.

**Why it stays.** No fix was tried. Comparing the archives without a copy would cure this and [its counterpart](2027-01-07-drained-witness-low-on-disk.md).

**Test.** `ForkTest.aDrainedReplicaGoesThoughItsCopyFillsTheDisk`, expected to fail. It has a fork too, as the simplest way to such a copy.
