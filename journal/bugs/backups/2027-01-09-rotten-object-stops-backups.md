# A file that the store knows to be damaged was never copied again

**Found by** the independent check of the fixes for money and backups, made by a model. 580ab90c caused it.

**Promise broken.** A backup reads its older files, and copies the missing or damaged ones again (`docs/backup.md`, "Damaged files").

**How it shows.** One bit flips on MinIO's disk, in an archive file. MinIO still gives the object's size, and answers a GET with 503, "Resource requested is unreadable".
Each `backup --recheck` then exits with 1, "a file of the backup can't be read back", though the cluster has the file. 0.4.0 copies it again, exits with 0, and restores.
By the code, a plain or continuous backup fails in the same way once its share of reading reaches that file. That was not run.

**Cause.** `BackedUpFiles.has` now throws after three failed reads, so `ShardBackup` never gets to `download`. A store that checks its own data reports damage
as an error, and not as wrong bytes.

**Fix.** Only a 403 fails the backup. `BackedUpFilesTest.anObjectOnWhichTheStoreFailsIsToBeCopiedAgain` holds that. The check's script was run again on a real node and MinIO: `backup --recheck` copied the one file again, and the restore succeeded. Its control passed too.
