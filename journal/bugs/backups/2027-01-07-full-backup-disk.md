# A full backup disk was never pruned

**Found by** the independent check of the fixes, made by a model.

**How it showed.** Once the disk was full, every backup failed, whatever its `--keep`.

**Cause.** Pruning came only after a finished backup, and began by writing a note of the files to delete.

**Fix.** A backup also prunes before it copies, down to `--keep`, and drops what failed backups have left. A snapshot that goes is renamed to `.dropped` and is its own note, which takes no room.
If any snapshot can't be read, pruning waits for the end as before, since the error may pass.

**Cost.** Each kept snapshot is read twice more. After an interrupted backup, the next copies the new ledger and index files again; archive files stay, and so does all of a first backup.

**Test.** `RestoreTest.aBackupThatHasNoRoomStillDrops…`. Its other test cuts the power at random steps of a backup.
