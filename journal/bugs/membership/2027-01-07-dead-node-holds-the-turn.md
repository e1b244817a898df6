# One shard that waited for a dead node held up the others' moves

**Found by** the independent check of the fixes, made by a model, by reading. The simulation confirmed it.

**How it showed.** One node was dead and another was drained. Shards that had the dead node already, and needed nothing of it, never left the drained one.

**Cause.** A node receives one replica at a time. The mover knew a shard's voters only from its own last step, and else took those that serve. So a dead voter looked like a node to move to, and its turn was held for good by a shard that really had to move there.
A shard with no leader held its turns too.

**Fix.** The mover takes the voters from the heartbeats of the shard's leader. A shard with no leader takes no turn.

**What stays.** A replica that is to move onto a node that is down waits for it, as the manual says: nothing moves because of a failure.

**Test.** `MembershipTest.aShardThatMustWaitForADeadNodeHoldsUpNoOther` in the simulation, which failed before.
