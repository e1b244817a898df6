# A backup under load may start over again and again (open)

A10. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** In a later check over slow links, merges spoilt rounds in three of seven backups. One had lost five of its eight rounds when it was stopped. A backup that never ends was not reproduced.

**Cause.** Nothing keeps a checkpoint's files while a backup copies them, and one dropped file restarts the round for all shards. So does a new leader, which forgets the hold on batches.

**Suggested fix,** not tried. Have replicas keep those files under a lease that the backup renews, and log the hold.

**Test.** None yet.
