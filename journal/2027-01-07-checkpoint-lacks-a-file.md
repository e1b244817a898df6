# In two long-run schedules a checkpoint lacks a file (open)

**Found by** 20,000 new schedules of `ConsensusSimulationTest`, from seed 5,000,000, after checkpoints began to [wait for a majority](2027-01-07-wrong-state-that-spreads.md).

**How it shows.** At seed 5007178 a replica meets a missing part, though no fault had damaged its disk. At seed 5019039 a checkpoint names an absent file. Each schedule ends at that check, so what would follow
was not seen. A replica that lacks a file fetches it from another.

**Cause.** Not traced, and no fix was tried. The deletions that wait for a held checkpoint are the first suspect.

**Tests.** `ConsensusSimulationTest.aPartIsNeverDeletedUnderItsReplica` and `aCheckpointNamesNoAbsentFile`, expected to fail. Any new message moves their seeds, so trace them before the next change to the host.
