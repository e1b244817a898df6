# In two long-run schedules a checkpoint lacks a file (open)

**Found by** 20,000 new schedules of `ConsensusSimulationTest`, from seed 5,000,000, after checkpoints began to [wait for a majority](2027-01-07-wrong-state-that-spreads.md).

**How it shows.** At seeds 5007178 and 5019039, `Recovery` stores a checkpoint that names a file which the replica lacks. Each schedule ends at that check, so what would follow
was not seen. A replica that lacks a file fetches it from another.

**Cause.** Traced in part, and no fix was tried. I first suspected the deletions that wait for a held checkpoint, but none is involved. In both, a fault damages a file while no other replica in reach has it,
and a replica then [does without it](2027-01-07-lost-file-blocks-rebuild.md). Whether it gives up too soon, or the check should allow this, is not settled.

**Tests.** `ConsensusSimulationTest.aCheckpointNamesNoAbsentPart` and `aCheckpointNamesNoAbsentFile`, expected to fail. Any new message moves their seeds, so trace them before the next change to the host.
