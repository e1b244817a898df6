# K128: a new shard's cold days stayed on the data disk

**Found by** the independent review of replication and the hand-over, made by a model.

**How it showed.** When the copy of a cold day took over 10 s, 123 of its 150 files never moved to the cold folder.

**Cause.** A day's manifest arrives first, so the mover passed the day. A replica's copy leaves a note of each later arrival. The child's copy had its own code, which did not.

**Fix.** Both call `FileCopier.admit`. That costs one small synced note for each inherited file.
Files that 0.4.0 left behind have no note. By the code, they move once the replica's `moving` folder is deleted.

**Test.** `InheritedFilesTest.theColdMoverHearsOfEachInheritedFile`. It failed at first with the fix too: the notes were listed by a path that ended in a slash, which only a real disk takes.
