# A wrong file with the right CRC-32C stayed (W8, D4)

**Found by** a reading of the manual's limits, made by a model, and then reproduced in the simulation. It takes a wrong value in memory, of the one kind in 65,536 that leaves a file's CRC-32C as it is.

**How it showed.** A follower lags while the other two write a verdict run, store their checkpoint and restart. Then it writes that run wrongly. All three have the same size and CRC-32C, and it kept the file with no mend.

**Cause.** The second checksum was known only to the run that had written the file. After a restart or a copy a replica had no vote on it.

**Fix.** A replica that is asked for the second checksum of a file in its stored checkpoint reads that file once, at `copy.rate`, and answers from then on. It takes the CRC-32C in the same pass, so a file that has rotted casts no vote.
Storing the checksum would spare that read, but needs a new format, and old files would still lack it.

**Test.** `SpreadingStateTest.aWrongFileWithTheRightCrcIsMendedThoughTheOthersRestartedBeforeItWasWritten` failed without the fix. `WrongStateTest` now plants such a run too.
The first try planted a locator, whose read-back found it at once.

## The checkpoint was stored before the answer came

**Found by** the simulation: `DISGUISED_VERDICT_RUN follower seed 33` at 885922f9. The first fix had left this open.

**How it showed.** A restarted replica confirmed the writer's state, which was stored 6 ms after it was saved. The writer then restarted on a full disk, and a newcomer copied its wrong run.
The two outvoted the sound replica on the runs that they merged from it, and that one copied their state.

**Cause.** The first question only starts the read, and its answer confirmed the state all the same. No replay undoes what is stored.

**Fix.** While a replica reads a file that it is asked about, it leaves the claims on state out of its answer. One that has merged the file away reads nothing, so nobody waits in vain.

**Cost.** A replica that writes a file which its peers have from before their restart holds its checkpoint until one has read that file at `copy.rate`, within the usual 20 s or 10 minutes.

**Test.** `soIsOneWhoseWriterStopsWhileTheOthersReadTheirs` failed without the fix. It needs the others' disks to stall, or the answer comes first.
The older test no longer reached the read: the others had stored no checkpoint with the run, and wrote it again after their restart. It now has them store one, and asserts that.

**What is left.** The CRC-32C alone decides if the replica that confirms has merged the file away since its restart, or can't read it.
