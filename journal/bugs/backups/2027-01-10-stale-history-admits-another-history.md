# A stale `history` lets a cluster that was put back prune the newest snapshot

**Found by** [the independent check of the fix for rotten objects](../../measurements/check-of-the-rotten-object-fix.md), made by a model. It came with d67d123e.

**The promise.** A cluster that doesn't continue the folder's newest snapshot is refused before anything is pruned.

**How it showed.** On a real node and MinIO behind a proxy, with `--keep 1`, in two runs of two:

1. Snapshot 1 is a past day's last. Snapshot 2 is taken, and the node's machine is copied.
2. A click is confirmed. Snapshot 3 is written, but the bucket fails on writing `history`.
3. The next backup prunes 2 to make room, and fails before its own snapshot.
4. The machine is put back. Its backup gets 503 for its first reads of 3, exits with 0, and prunes 3, the click's only copy.

It was refused without the last 503, without the failure in step 2, and with `--keep 3`.

**Cause.** `BackupFolder.beforeNewest` takes `history` for the newest's if it is past the snapshot that is listed before. That was 1, and the history of 2 is past it too.

**Fix.** It requires the snapshot with the previous number. In a scratch build the backup was then refused, and with `--keep 3` backups still went on past a rotten snapshot.

**Test.** `BucketAnswersTest.theHistoryOfAPrunedSnapshotIsNotTakenForTheNewests` fails without it. The finder wrote the fix, and nobody else has tried to break it.
