# Backups of an empty cluster pruned the last good snapshot

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The only founder was set up again from `init`'s folder, and founded an empty cluster. Scheduled backups went on into the same folder, and the third pruned the last snapshot of the real history.

**Cause.** `backup` compared only the cluster id, which a second founding shares. If every snapshot was damaged it compared nothing, and deleted another cluster's files.

**Fix.** Before it prunes or copies anything, it requires that the cluster has the newest snapshot's last seal, by hash, and that every shard's log has reached the snapshot's entry.
Only a leader's answer refuses, so a replica that lags can't. The folder's file `history` holds the same facts for when all snapshots are damaged.

**What it can't tell.** If the snapshot has no seal yet, as on a cluster's first day, a second founding passes once all its logs have grown longer than the snapshot's.

**Cost.** One more read of a checkpoint's state for each shard. A cluster that has lost a seal in a fork, or has gone on from a survivor older than the snapshot, needs a new folder.

**Test.** `BackupContinuityTest`.
