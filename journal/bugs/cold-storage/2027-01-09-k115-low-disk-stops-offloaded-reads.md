# Below twice `disk.reserve`, offloaded days could not be read, and sealing stopped

K115. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it showed.** The data disks had 1.5 times the reserve free, and both buckets were sound. Every read of an offloaded file failed, while `status` passed.
One retraction of a void whose click was offloaded then kept that day and all later ones from sealing. Offloading waits for seals, so it freed no more room.

**Cause.** `OffloadReader` read only through its cache, which had no room below twice the reserve.

**Fix.** On such a disk `OffloadCache` holds the last 16 pieces in memory, so exports and counts take no room. Whole files, which only recounts ask for, may take a quarter of the free disk,
as their spilling may. Those go ten minutes after their last use.

**Weighed, and not built.** A lower threshold only moves the stop. Pieces on the low disk would let one export push it below the reserve, where clicks are refused.

**Cost.** Up to 16 MiB of heap. With under a third more than the reserve free, a recount's files can take the disk below it for a while. A recount still fails if the files of one step exceed that quarter, and says so.

**Tests.** `OffloadReaderTest.aPieceIsGivenThoughTheCacheHasNoRoomForIt` and `aLowDiskKeepsAWholeFileOnlyWhileARecountUsesIt`. Another test's last assertion demanded the refusal, and is gone.
The finder's script passes on real nodes.
