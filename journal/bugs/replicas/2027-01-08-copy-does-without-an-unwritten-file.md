# A copy does without a file that a stalled replica has yet to write

Superseded by [one owner for a replica's files](../../decisions/file-set.md), which fixes it.

**Found by** one of 100,080 new schedules of the consensus simulation, seed 77020276. It is open, and has not been shown on the real programs.

**How it showed.** Node 1 stored entries and applied none, and node 3 was paused. So only node 2 had a new file, which was then damaged. Node 3 copied node 2's checkpoint without that file, against `CHECKPOINT_IS_WHOLE`.

**Cause.** A copy does without a file once every voter has said that it lacks it. Node 1's answer doesn't tell "lost" from "not written yet".

**Wrong guess.** That the new wait for room had brought it. The seed fails alike without that.

**What it costs.** With that one check excused for a trial, the schedule passes all others. Reads of the file fail for about 4 s, until node 1 has written it and the others have fetched it.

**No fix was built.** The copy would have to learn how far each voter has applied. To wait the 10 minutes in every case would stall a shard whose file is really lost. The check stays as strict as it was.

**Test.** `ConsensusSimulationTest.norOneThatAStalledReplicaHasYetToWrite` is the known issue.
