# One quiet ledger shard made spend and the feed need an old file

**Found by** the independent check of the fixes for disks and backups in 0.4.1, made by a model, from reading the fix of [K124](../lost-history/2027-01-09-k124-cursors-skip-after-lost-history.md). That fix brought it in.
Nothing is lost, and no answer is wrong.

**The promise.** While the cold disk is away, reads go on unless they need a cold day. A file that all replicas have lost fails only the reads of that file.

**It takes** a ledger shard that has published nothing for `retention.hot`, and cold disks that are away on all its replicas. Losing its newest run does the same. A new cluster has at least 12 ledger shards, so one with few advertisers has quiet ones.

**How it showed.** Thirty advertisers had clicks on the first day, and only one had any later. With `retention.hot=1d`, two of three ledger shards then had all their entries in the cold folder.
Once that was gone, today's spend and a feed that had caught up got 503 for every reader: "publishes-1-1.run is damaged: it is missing". Today's counts were still served.
That happened on one node whose cold files were deleted, and on three whose cold folders were moved away. 0.4.0 served both reads, and so did this release if every shard had a click of today.

**The cause.** A cursor now has a digest of its last publish. `View.markOf` makes that from the publish's record, which it reads from the run's file.
So each page of the feed or of spend reads the newest run of every shard, however old that is, and one shard's failure fails the page. By the code, `feed?since=` likewise needs the run before its first entry.

**The fix.** A publish that can't be read has no digest, and the page goes on without that check, as it did in 0.4.0. A feed cursor keeps its digest meanwhile, so a later page checks it.

**Not chosen.** Keeping the digest in the run's summary changes the checkpoint, which takes a logged entry.

**What is left.** A cursor into a lost history passes if its publish can't be read just then. A page still tries the file, so it waits for a bucket that hangs if a shard has been quiet until its runs were offloaded. Both follow from the code.

**Test.** `LedgerReplicaTest.aQuietShardGivesALaterDaysSpendAndTheFeedsEndWithoutItsFiles`.
