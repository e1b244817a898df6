# The command that `status` advises stops the replicas from following the nodes (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** With six nodes and three replicas, `status` advises `nodes replicas 5`. After that a seventh node leaves the replicas at 5, so three lost nodes can stop a shard, and `status` advises again.
From five nodes the same steps give 7.

**Cause.** `RosterChange.SetReplicas` takes every number but one replica on each node for the operator's own choice. With an even number of nodes the advice, `Tolerance.replicasForAnyMinority`, is one less.

**Not fixed.** No fix has been tried, for lack of time.

**Test.** `MinorityTest.theReplicasFollowTheNodesAfterTheAdvisedCommand`, expected to fail.
