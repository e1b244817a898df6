# Backups of an empty cluster pruned the last good snapshot

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The only founder was set up again from `init`'s folder, and founded an empty cluster. Scheduled backups went on into the same folder, and the third pruned the last snapshot of the real history.

**Cause.** `backup` compared only the cluster id, which a second founding shares. If every snapshot was damaged it compared nothing, and deleted another cluster's files.

**Fix.** Before it prunes or copies anything, it requires that the cluster has the newest snapshot's last seal, by hash, and that every shard's log has reached the snapshot's entry.
Only a leader's answer refuses, so a replica that lags can't. The folder's file `history` holds the same facts for when all snapshots are damaged.

**What failed.** At first that was all. The independent check of the fix, made by a model, showed that before the first seal an empty founding passed within a minute, since ticks and
checkpoints lengthen an idle log. Now each click shard must also have stored as many attempts and verdicts as in the snapshot, and its first row must not be newer than the snapshot.

That still passed a second founding that had stored more, once its own first day was closed, since checkpoints then no longer list the first segment. So the first row's stamp has given way to
the files of the snapshot's last segment, whose names hold their hashes: the cluster's archive must have them, in its list or in that day's part. That also refuses a cluster that was put back and has stored more since.

That left a snapshot with no seal, no attempt and no verdict, whose tokens and rules were pruned. Both tables only grow, so the control shard must now have the snapshot's last change of tokens and its last rule
in the same places, and its retractions. `alsoIfTheSnapshotHoldsOnlyTokens` failed before that.

Those were only counted at first. The next check of the fix, made by a model, put a cluster back and retracted another rule, and the backup went on. Each rule that the snapshot has as retracted must now be
retracted in the cluster. That changes one field of `history`, in the unreleased format version 2. `theRetractionOfAnotherRuleDoesNotStandInForTheSnapshots` failed before.

**Cost.** Two more reads of a checkpoint's state for each shard, and at times one of a part or a volume of tokens. A cluster that has lost a seal, a token or a rule in a fork, or has gone on from a survivor older than the snapshot, needs a new folder.

**Test.** `BackupContinuityTest`.

**A bug of the fix.** If no replica in reach gave the part, the backup ended with an unchecked exception, and not with the I/O error by which it otherwise gives up. `RestoreTest` showed it at seed 7.
