# A cold share that hung during a move stopped all sealing (K32)

**Found by** the design review, made by a model.

**How it showed.** The share stopped answering syncs while the nodes moved an old day. No segment was archived any more, and no day sealed.

**Cause.** Large files reach the disk in turns, under one lock for the process, which is held across the sync. Cold files took that lock too.

**Fix.** A cold file takes no turn. It is still synced after each MiB. A stopping node also waits only 5 s for the mover, since even interrupting
a thread that hangs in a file call never returns.

**Cost.** With the default `cold.dir`, which is on the data disk, one more MiB may be queued ahead of a log's sync while files move.

**Test.** `ColdFolderTest.aLargeFileMovesWithoutTheDataDisksTurn`.
