# The command that `status` advises stopped the replicas from following the nodes

**Found by** the independent check of the fixes, made by a model.

**How it showed.** With six nodes and three replicas, `status` advises `nodes replicas 5`. After that a seventh node left the replicas at 5, so three lost nodes could stop a shard.

**Cause.** Every number but one replica on each node was taken for the operator's own choice. With an even number of nodes the advice is one less.

**Fix.** A raise to the advised number follows the nodes too. The same command with no raise is a choice, since a refused growth asks for just that. A repeat after a lost answer must not turn the one into the other, so
`Sizing.asked` notes the raise until the nodes next change. If that change needs a choice, the number that was asked for stays.

**What lost.** Letting the advised number always follow: no command would be left to keep 3 replicas on four nodes. A new option for that would have been a feature.

**Tests.** `MinorityTest.theReplicasFollowTheNodesAfterTheAdvisedCommand`, which failed before, and `SizingTest.theAdvisedNumberFollows…`.
