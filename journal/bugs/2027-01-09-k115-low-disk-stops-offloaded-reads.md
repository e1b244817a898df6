# Below twice `disk.reserve`, offloaded days can't be read, and sealing can stop (open)

K115. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it shows.** The data disks had 1.5 times the reserve free, and both buckets were sound. Every read of an offloaded file failed, while `status` passed.
One retraction of a void whose click was offloaded then kept that day and all later ones from sealing. Offloading waits for seals, so it frees no more room.

**Cause.** `OffloadReader` reads only through its cache, and `OffloadTier` gives that no room below twice the reserve.

**Suggested fix.** Give a checked piece from memory when the cache can't take it, and let a recount fetch into its room for spilling. Report a cache that has no room. It has not been tried.

**Test.** `OffloadReaderTest.aPieceIsGivenThoughTheCacheHasNoRoomForIt`. The last assertion of `anyRangeIsRightAndTheCacheKeepsItsBoundAndGivesWay` expects today's refusal, and must go with the fix.
