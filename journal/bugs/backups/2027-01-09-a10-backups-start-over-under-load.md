# A backup under load started over again and again (fixed in part)

A10. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** In a later check over slow links, merges spoilt rounds in three of seven backups. One had lost five of its eight rounds when it was stopped. In another, three rounds started again for a lost hold.

**Cause.** The last round copied each shard's files before it took the next shard's checkpoint. Nothing kept those files, and one that was dropped restarted the round for all shards. The hold on batches had to last
through all that copying, but lapsed after 2 minutes or with a change of leader. A seal meanwhile spoilt the round too.

**Fix.** The round first takes all checkpoints, and has the replica that gave each keep its files under a lease (`FileLeases`). It copies only once they fit together, and renews the leases each minute.
So the hold lasts seconds, and a round that doesn't fit has cost no copying. A replica puts off its deletions as it does for a held checkpoint, and makes them after its next one.

A lease ends after 10 minutes without renewal, and doesn't count on a low disk. If it is refused, as until an upgrade is finished, that shard is copied at once as before.

**Not chosen.** To log the hold, which is a new entry for a window of seconds. To keep deleted files by hard links, which needs a second place to read from and to clean.

**Left.** A restart of the replica that holds a lease, or a change of leader within those seconds, still starts the round again. The newest snapshot's age at 250,000 attempts a second was not measured again.

**Test.** `SlowBackupTest` copies for 16 simulated minutes while the replicas merge. With leases turned off it gives up after eight rounds.

Under lasting overload backups still [fell behind](../../measurements/snapshot-age-at-the-peak.md). A trace showed that [each move of the lead ended one](2027-01-10-each-move-of-the-lead-ends-a-backup.md), which is fixed.
