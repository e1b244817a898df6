# A new leader counted the dead (K2)

**Found by** the independent check of disks and membership, made by a model (`shrink_with_dead_nodes.py`).

**How it showed.** Two of five machines were destroyed, and the operator ran `nodes replicas 3`. After the next election some shards never had a
leader again, though the three survivors held all the data.

**Cause.** A leader drops a voter only if those that answer remain a majority. But a `Follower` counts as answering for the first 0.6 s of a term,
which is right for keeping the lead and wrong as evidence. The mover asks at once after an election, so the leader dropped a live voter in favour
of two dead ones. A change holds from when it is appended, so nothing could undo it.

**Fix.** `Leadership.stores` is the one test of a voter that is counted on: it has acknowledged an entry of this term, answers, and is not standing
still behind the log. So a voter with a hung disk doesn't count either. The lenient test remains only where doubt must mean "alive": an
incarnation is not swapped out while it may answer.

**What I got wrong.** I thought that was all, and that a node which died in the last 0.6 s was no different from one that dies just after the change.
The new `MembershipSchedule` then ended a shard in 12 of 500 seeds: the machines were destroyed first, the request came within 0.6 s, and the dead still
counted. The read barrier doesn't help, since the quickest majority passes it. So a decision that may change voters now waits for a roll call: each
follower has answered a heartbeat that left after the request, or has fallen silent. A machine that dies after its answer is a failure after the change.

The simulation had missed all this because every schedule ends by starting all nodes again.

**Not changed.** The plan of targets still ignores who is down, since all replicas of the control shard must get the same roster from the log and a node may
be back in a minute. A shard whose target has no live majority keeps its voters until `nodes remove` gives it another.

**Cost.** A step of a move takes one more round trip, and up to 0.6 s just after an election or a death. A leader updates a counter for each follower every 20 ms.

**Tests.** `MembershipTest.aNewLeaderKeepsALiveVoterThatTheDeadWouldReplace` in the simulation, and
`ConsensusSimulationTest.everyScheduleOfMembershipLeavesTheSurvivorsServing`, of which 115 of 500 seeds failed before this fix and that of the stale roster.
