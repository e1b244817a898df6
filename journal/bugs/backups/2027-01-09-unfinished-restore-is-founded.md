# `found` accepted a restore that never ended

**Found by** the independent check of the disks and the operator's tools.

**Promises.** `status` says no while clicks are refused. The manual does require a finished restore on most replicas, but nothing checked that before the step that can't be undone.

**It takes** a `restore --config` that is killed or fails on most nodes of a shard, and an operator who goes on. One bad file in the backup fails it on all nodes alike.

**How it showed.** A lone node's restore was killed after its first shard. The node started, and `found` exited with 0. `status` said "accepting yes" and "node 1 is catching up", while a click got 503.
Only the log gave a hint: "no replica in reach has a checkpoint past entry 1". `restore` was then refused as too late, so all began again from `init`. Nothing was lost.

**Cause.** `Founding` offered any blank disk, and `DiskIdentity.found` began each log behind a checkpoint that it didn't look for.

**Fix.** Before it takes the consent, the first founder of a restored cluster asks each which shards have a checkpoint (`RestoredShards`). It refuses until most replicas of every shard do.
`found` prints the shard and the nodes, and goes on waiting. The question is new in format 4, so a cluster whose `init` was 0.4.0's is not checked.

The check's script now sees `found` name `ledger-0` and exit with 1, and its control founds.

**Not chosen.** A mark of an unfinished restore, on which a node won't start. It misses nodes on which no restore began, and the manual lets a minority start without one.

**Tests.** `FoundingTest.aRestoredClusterIsFoundedOnlyOnceMostReplicasOfEachShardAreRestored`, and `SecondRestoreTest.aRestoreThatNeverEndedIsFoundedOnlyAfterAnother`, whose first half was marked as expected to fail before.
