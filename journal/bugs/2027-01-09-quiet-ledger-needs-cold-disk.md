# One quiet ledger shard makes spend and the feed need an old file (open)

**Found by** the independent check of the fixes for disks and backups in 0.4.1, made by a model, from reading the fix of [K124](2027-01-09-k124-cursors-skip-after-lost-history.md). That fix brought it in.
Nothing is lost, and no answer is wrong.

**The promise.** While the cold disk is away, reads go on unless they need a cold day. A file that all replicas have lost fails only the reads of that file.

**It takes** a ledger shard that has published nothing for `retention.hot`, and cold disks that are away on all its replicas. Losing its newest run does the same. A new cluster has at least 12 ledger shards, so one with few advertisers has quiet ones.

**How it showed.** Thirty advertisers had clicks on the first day, and only one had any later. With `retention.hot=1d`, two of three ledger shards then had all their entries in the cold folder.
Once that was gone, today's spend and a feed that had caught up got 503 for every reader: "publishes-1-1.run is damaged: it is missing". Today's counts were still served.
That happened on one node whose cold files were deleted, and on three whose cold folders were moved away. 0.4.0 served both reads, and so did this release if every shard had a click of today.

**The cause.** A cursor now has a digest of its last publish. `View.markOf` makes that from the publish's record, which it reads from the run's file.
So each page of the feed or of spend reads the newest run of every shard, however old that is, and one shard's failure fails the page. By the code, `feed?since=` likewise needs the run before its first entry.

**A fix, not tried.** Keep the digest of each run's last publish in its summary, which the checkpoint has.

**Tests.** `LedgerReplicaTest.aQuietShardGivesALaterDaysSpendAndTheFeedsEndWithoutItsFiles` is expected to fail. `known-issues/operator/quiet_ledger_needs_cold_disk.py` shows it on real nodes.
