# A node that was cut off from one shard's leader stayed ready

**Found by** the independent check of the fixes, made by a model, as the cost of [an earlier fix](2027-01-07-one-shard-unlists-all-nodes.md).

**How it showed.** With one link down, a load balancer kept sending to both its ends, which answered that shard's items with `retry`, though a third node could take them.

**Cause.** A node could not tell a leader out of its reach from no leader, and no leader anywhere must not unlist it.

**Fix.** The other replicas' heartbeats show it: they go on applying entries. If they still do 5 s after the leader was lost, the node is not ready. Less time would take the end of an ordinary failover for a cut.

**Cost.** If every node is cut off from some leader, none is ready, as at 62b83da. A shard that writes nothing shows nothing; a click shard writes twice a second.

**Tests.** `ReadyTest.aLeaderThatOnlyThisNodeCannotReachIsAnObstacle`, and in the simulation `SickLinkTest.aNodeKnowsThatItIsCutOff…` and `aShardThatHasNoLeaderAnywhereCutsNobodyOff`.
