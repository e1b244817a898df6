# One rotten object stops all backups, all offloading, or a restore (open)

**Found by** the independent check of the operator's tools in pairs, made by a model. It is the rest of [an earlier bug](2027-01-09-rotten-object-stops-backups.md).

**The promises.** A backup copies damaged files again, and is taken though a snapshot can't be read. A restore does without a damaged file of a sealed period ([backup](../../docs/backup.md)).
The cluster replaces an offloaded file's bad copy by the other ([retention](../../docs/retention.md#buckets)).

**How it showed.** One bit was flipped on MinIO's own disk. MinIO then gave the object's size, and answered each GET of it with 503.

| the object | what followed on a real node | runs |
|---|---|---|
| A day's manifest in the backup | No further snapshot was taken, though the node had the file | 2 of 2 |
| A `.snapshot` | The same | 2 of 2 |
| An archive file in one offload bucket | It was not mended, and no further day was offloaded | 2 of 2 |
| A sealed day's archive file in the backup | `restore` exited with 1 after 10 minutes | 1 of 1 |

The first three were watched for 90 s or more. Each held if the object was overwritten with one wrong bit instead. The last had no control.
Nothing was lost, and `status` or the command named the object. But the runbooks speak only of credentials, policy and the network.

**Cause.** `S3BlobStore` takes each such error for one that may pass. `ShardBackup.namedBy` and `BackupFolder.makeRoom` let it end the backup. `OffloadStore.holds` lets it end the scrub's step, which comes before any offloading.
By the code, the small objects `kept`, `scrubbed/…`, `to-prune/…` and the receipts do the same.

**Fix.** None yet. Writing checked bytes again is always safe, so those callers could treat the error as `BackedUpFiles.has` does. A restore and a pruning must not take a 503 for a loss.

**Test.** None yet.
