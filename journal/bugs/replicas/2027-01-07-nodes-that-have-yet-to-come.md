# Two waits for an added node that has yet to run

**Found by** leads of the independent checks, made by a model. The first was reproduced on real nodes, and both in the simulation.

## The cluster time

**How it shows.** A cluster of one node got a second, which was not started, and was restarted. All shards had a leader, but clicks got `retry` and the clock showed no time. Two of three founders
do the same on the way to five replicas. Nothing is lost.

**Cause.** After a full stop the time goes on once a quorum of clocks agree. `Roster.quorum` counted the replicas that are wanted, not those that vote.

**Fix.** While every shard has a leader in reach, a majority of each shard's voters is enough. Only leaders' reports count, since a follower's may be stale, and too
small a quorum lets a minority's wall clocks set a time that can't be taken back. The clocks of most of the nodes heard must still agree, and a confirmation still needs most of all nodes.

**A first version was wrong.** It only lowered the number of clocks, and any node's counted. The independent check of the fix, made by a model, started one of three voters and an added node 4 minutes fast, and the two set the time.
`theClockOfANodeThatDoesNotVoteYetStandsInForNoVoters` failed with that version.

**Test.** `MembershipTest.aMajorityOfTheVotersThatIsRestartedBeforeTheNewNodesHaveRunHasTheTime` failed before. `aMinorityOfTheVotersThatIsRestartedDuringAGrowthHasNoTime` guards the other side. A first version of it founded one node, which the simulation's rig can't. On real nodes, one that was restarted after it got a second had no time and answered `retry` before, and accepts the click now.

## Moves

**How it shows.** Shards are to move onto two nodes, and one is down. Not all of them reach the one that runs. They keep all their old replicas meanwhile.

**Cause.** `Mover.claim` needed the turns of all the nodes that a shard lacks, and the first shard held the dead node's for good.

**Fix.** While some of the nodes that a shard lacks are up, only their turns count. A shard that lacks only dead nodes waits for their turn as before, since with no turn a node would get all its shards at once when it starts.
The whole target is still asked for: a part would need the present voters, of which the mover has only a hint, and a stale one would drop a voter.

**Cost.** A node that starts late may receive several replicas at once: those of the shards that invited it in the last 30 s.

**Test.** `MembershipTest.aNewNodeGetsItsReplicasThoughAnotherNewNodeIsDown` failed before.
