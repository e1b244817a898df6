# A backup takes a bucket's 403 for damage

**Found by** the independent check of the disks and the operator's tools, from a lead of the check against outside programs.

**Promise.** A backup that exits with 0 has taken a whole snapshot. Its check of older files copies again those that are missing or damaged.

**It takes** a bucket that lists objects but refuses to read them, as after a rule has moved them to an archival storage class. The check played the rule with a proxy before MinIO.

**How it showed.** The archive files of four backups got 403 `InvalidObjectState`. The next backup met one, wrote it again, said "the folder had lost or damaged 1 of the files … check its disk", and exited with 0.
The restore of its snapshot failed on another. So the backup had seen the true cause and hid it, and the operator learns of it only when the cluster is gone. The bytes are not lost.

**Cause.** `BackedUpFiles.has` answered no for any `IOException`, though `BlobStore` says that only an `UnreadableException` means lost bytes. `ShardBackup.verify` then wrote the object anew, and counted it as mended.

**Fix.** A reading that the store forbids with 403 fails the backup, with the store's answer. The snapshot stays, and that backup prunes nothing more.

**Failed attempt.** The first fix failed the backup on any error that came three times. The independent check of that fix flipped one bit on MinIO's own disk, which MinIO answers with 503.
`backup --recheck` then failed for good, where 0.4.0 had copied the file again. `anObjectOnWhichTheStoreFailsIsToBeCopiedAgain` now holds that.

**Test.** `BackedUpFilesTest.aLastingRefusalIsNoDamage`.
