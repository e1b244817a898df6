# `found` accepts a restore that never ended (open)

**Found by** the independent check of the disks and the operator's tools.

**Promises.** `status` says no while clicks are refused. The manual does require a finished restore on most replicas, but nothing checks that before the step that can't be undone. `local up` has such a check.

**It takes** a `restore --config` that is killed or fails on every node of a shard, and an operator who goes on. One bad file in the backup fails it on all nodes alike.

**How it showed.** A lone node's restore was killed after its first shard. The node started, and `found` exited with 0. `status` said "accepting yes" and "node 1 is catching up", while a click got 503.
Only the log gave a hint: "no replica in reach has a checkpoint past entry 1". `restore` was then refused as too late, so all begins again from `init`. Nothing was lost.

**Cause.** `Restore.seed` writes the disk's label first, and marks no end. `Founding` offers any blank disk, and `DiskIdentity.found` begins each log behind a checkpoint that it doesn't look for.

**Suggested fix,** not tried. Let each founder of a restored cluster tell which of its shards have a checkpoint. Refuse the consent until a majority of each shard has, and name the nodes to restore.

**Test.** `known-issues/operator/unfinished_restore_is_founded.py`, in the resources of the system tests.

**Expected to fail:** `RestoreIssuesTest.aRestoreThatNeverEndedIsNotFounded`.
