# One rotten object stops all backups, all offloading, or a restore (partly open)

**Found by** the independent check of the operator's tools in pairs, made by a model. It is the rest of [an earlier bug](2027-01-09-rotten-object-stops-backups.md).

**The promises.** A backup copies damaged files again, and is taken though a snapshot can't be read. A restore does without a damaged file of a sealed period ([backup](../../../docs/backup.md)).
The cluster replaces an offloaded file's bad copy by the other ([retention](../../../docs/retention.md#buckets)).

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

**Fix.** An error still never counts as damage. It only leads to writing checked bytes again, or to deleting nothing. No format changes, and the click path is untouched.

- `OffloadStore.secure` replaces a copy on which the bucket fails, unless with 403. If the other copy is bad too, it throws the first error, so the file is not reported as lost.
- `ShardBackup.namedBy` copies such a part again.
- `makeRoom` prunes nothing, and doesn't count the snapshot as a suspect. The backup is taken and then fails in its pruning, as it does on a folder. Until the operator has emptied that snapshot, nothing is pruned, and the node that takes the backups doesn't advance its `complete_through`.
- If it is the newest snapshot, that may be sound, and must stay guarded against another history's backup. So the cluster is checked against `history`, which must be past the snapshot before, if there was one. That one gives the files' numbers, but each file is asked for.

The cost: an error that would have passed now causes one needless upload, or one backup that asks for the size of every file.

On a real node and MinIO, the check's script failed for the first three objects before the fix, and held after it, as did its controls. Each ran once.

**Still open.** No patch was tried for these, since each needs a proof of damage that a 503 doesn't give. MinIO's code `SlowDownRead` also stands for a lost read quorum.

- A restore would leave out a file that may be sound.
- `kept` and `scrubbed/` hold pruning back, so they can't count as missing. The same error on `to-prune/`, on an offload bucket's mark, or on the one snapshot that `--keep 1` has left is not handled either.
- A receipt may be another history's only way to its file, so it is not replaced unread.

**Tests.** `OffloadReaderTest.aCopyOnWhichItsBucketFailsIsReplacedByTheOther` and `suchACopyIsNeitherLostNorReplacedByAWrongOne`. In `BucketAnswersTest`: `aPartOnWhichTheBucketFailsIsCopiedAgain`,
`aSnapshotOnWhichTheBucketFailsStopsOnlyThePruning`, `soDoesTheFirstWhileItIsTheOnlyOne`, `aFailureOnASnapshotIsNoFirstSignOfDamage` and `noBackupPassesOverANewestSnapshotWhoseHistoryIsUnknown`.
The `@KnownIssue` tests are `aRestoreCanDoWithoutASealedFileOnWhichTheBucketFails`, `aBackupIsTakenThoughTheBucketFailsOnOneOfItsNotes` and `aReceiptOnWhichItsBucketFailsStopsNoScrub`.
