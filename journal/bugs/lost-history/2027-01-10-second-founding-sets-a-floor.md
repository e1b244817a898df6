# A second founding gave a survivor a floor that it never reached

**Found by** a trial CI, in `SecondFoundingTest.aSurvivorWithNoCheckpointKeepsItsLogs`.

**How it showed.** A node with the real history restarted beside an empty second founding, which then stopped. A second real node came up, and the two confirmed no click for two minutes. Nothing was lost.

**Cause.** A restarted log asks every node where its log ends, and believed the second founding's leader. Terms follow the clock, so that log was the later one. The homecoming took its voters for a change of its own, and its end became the floor.
No real log reaches that floor, so the node voted for nobody until its next restart. It was a race between that answer and the second founding's stop.
Before the homecoming only a rebooted node asked, so the test, which kills processes, passed.

**Fix.** `Inquiries` drops an answer from another founding, by the rule that `Lineage` has for rulings: the logs share neither a voter nor the last entry, and the agreed first disks differ.
It asks for those disks only if the logs share nothing, with a request that every release knows. So no format changes, and the click path is untouched.

**Not chosen.** Letting the homecoming ignore logs with no voter in common. A shard that has really moved that far must still be heard.

**On real nodes** the system test failed in 2 of 3 runs before the fix, and in none of 6 after it.

**What is left.** Digests are still compared across foundings, which is [a lead](../../measurements/check-of-operator-tools-in-pairs.md#leads). It can't explain this failure, since the second founding had one node.

**Test.** `OtherFoundingTest` holds back the survivor's application, so that the other leader answers first. Without the fix it failed in both of two runs.

**Leads,** from an independent reading. Beside a second founding that runs 0.3.0, the wait remains. And an empty log is strange to every other, so the lists of first disks alone decide for it:
a node with a stale list from format 1, restarted before its first entry, would drop all answers. Neither was run, and neither would lose a write.
