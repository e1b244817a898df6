# After lost disks, a shard went on from a former voter

**Found by** the independent check of the operator's tools.

**How it showed.** Node 3 was down and was drained, so node 4 took its replicas. 15 days later nodes 1 and 2 were lost, and the runbook was followed on every node.
The shards went on from node 3's old logs, and node 4 gave up its history as a fork. A day that had been sealed with 400 clicks was sealed again with 100.
In a second case the only survivor's log named a voter that had since been removed, and no shard ever went on.

**Cause.** `ForcedReconfiguration` asked all the voters of its own log, and only those. An old log names old voters.

**Fix.** Once its voters are no quorum, a node asks every node, with a new question that starts no replica. It goes on only if its log is the latest of all.

- It waits for each node that any answering node knows, from its roster or as a caller. The simulation showed that the rosters alone are not enough: all may predate a survivor that is running.
- It doesn't wait for a removed node, which is no voter afterwards.
- A newcomer that had yet to vote may go on too. Otherwise the others would wait for its log for ever.

**Not chosen.** Waiting only for the roster's targets. A move may be under way or called off, so the latest log may be on any node, even a drained one.

**Cost.** Every node of the roster must run, and no longer only the shard's. One that is dead for good needs an empty machine at its address, as a lost voter does.
Format 4 has two more messages. A node of 0.4.0 is asked the old question, and starts an empty replica, which the next leader removes. Each call between nodes costs one more comparison.

**What is left.** A survivor that still runs 0.4.0 decides by the old rule, so the runbook says to upgrade it first. A survivor that is not started, and that no running node has heard of, can't be waited for.

**On real nodes** both cases show before the fix, and are gone after it. Both controls hold. So does the first case with only the former voter on this release, beside three nodes of 0.4.0.

**Test.** `LostDisksSchedule`, in `ConsensusSimulationTest`. No schedule had lost most disks after a move that a node had missed. Without the fix, its three kinds failed for 24, 50 and 50 of 50 seeds.
`ForgottenRosterTest` let a shard go on while two nodes of the roster were away, and now starts them.
