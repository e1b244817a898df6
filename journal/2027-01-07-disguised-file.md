# A wrong file with the right CRC-32C stayed (W8, D4)

**Found by** a reading of the manual's limits, made by a model, and then reproduced in the simulation. It takes a wrong value in memory, of the one kind in 65,536 that leaves a file's CRC-32C as it is.

**How it showed.** A follower lags while the other two write a verdict run, store their checkpoint and restart. Then it writes that run wrongly. All three have the same size and CRC-32C, and it kept the file with no mend.

**Cause.** The second checksum was known only to the run that had written the file. After a restart or a copy a replica had no vote on it.

**Fix.** A replica that is asked for the second checksum of a file in its stored checkpoint reads that file once, at `copy.rate`, and answers from then on. It takes the CRC-32C in the same pass, so a file that has rotted casts no vote.
Storing the checksum would spare that read, but needs a new format, and old files would still lack it.

**Test.** `SpreadingStateTest.aWrongFileWithTheRightCrcIsMendedThoughTheOthersRestartedBeforeItWasWritten` failed without the fix. `WrongStateTest` now plants such a run too.
The first try planted a locator, whose read-back found it at once.

**What is left.** The checkpoint is stored before those answers come, and the writer forgets its claim if it stops in those seconds. To hold the checkpoint would have it wait in vain for replicas that have merged the file away.
