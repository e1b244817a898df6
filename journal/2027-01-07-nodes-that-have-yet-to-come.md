# Two waits for an added node that has yet to run (open)

**Found by** leads of the independent checks, made by a model. The first was reproduced on real nodes, and both in the simulation.

## The cluster time

**How it shows.** A cluster of one node got a second, which was not started, and was restarted. All shards had a leader, but clicks got `retry` and the clock showed no time. Two of three founders
do the same on the way to five replicas. Nothing is lost.

**Cause.** After a full stop the time goes on once a quorum of clocks agree. `Roster.quorum` counts the replicas that are wanted, not those that vote.

**Fix.** None was tried. The clock would have to believe reports of the voters, which may be stale, and too small a quorum lets a minority's wall clocks set a time that can't be taken back.

**Test.** `MembershipTest.aMajorityOfTheVotersThatIsRestartedBeforeTheNewNodesHaveRunHasTheTime` is expected to fail. It holds with three replicas.

## Moves

**How it shows.** Shards are to move onto two nodes, and one is down. Not all of them reach the one that runs. They keep all their old replicas meanwhile.

**Cause.** `Mover.claim` needs the turns of all the nodes that a shard lacks, and the first shard holds the dead node's for good.

**Fix.** None was tried. Giving a dead node no turn would send it all its shards at once when it starts. Asking for a part of the target needs the present voters, of which the mover has only a hint, and a stale one would drop a voter.

**Test.** `MembershipTest.aNewNodeGetsItsReplicasThoughAnotherNewNodeIsDown` is expected to fail. It holds if both nodes run.
