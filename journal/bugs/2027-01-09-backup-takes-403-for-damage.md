# A backup takes a bucket's 403 for damage (open)

**Found by** the independent check of the disks and the operator's tools, from a lead of the check against outside programs.

**Promise.** A backup that exits with 0 has taken a whole snapshot. Its check of older files copies again those that are missing or damaged.

**It takes** a bucket that lists objects but refuses to read them, as after a rule has moved them to an archival storage class. `backup.md` doesn't warn of that. The check played the rule with a proxy before MinIO.

**How it showed.** The archive files of four backups got 403 `InvalidObjectState`. The next backup met one, wrote it again, said "the folder had lost or damaged 1 of the files … check its disk", and exited with 0.
The restore of its snapshot failed on another. So the backup had seen the true cause and hid it, and the operator learns of it only when the cluster is gone. The bytes are not lost.

**Cause.** `BackedUpFiles.has` answers no for any `IOException`, though `BlobStore` says that only an `UnreadableException` means lost bytes. `ShardBackup.verify` then writes the object anew, and counts it as mended.

**Suggested fix,** not tried. Let other failures through, after a few tries. The backup should keep its snapshot, prune nothing, print the store's answer, and exit with 1. A continuous one should fire `BackupFailing`.

**Test.** `known-issues/operator/backup_takes_403_for_damage.py`, in the resources of the system tests. It needs `minio`.
