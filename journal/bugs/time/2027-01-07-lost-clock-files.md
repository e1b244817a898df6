# A cluster that lost its `clock` files believed any wall clock

**Found by** the independent check of the fixes, made by a model.

**How it showed.** All configuration folders were written anew, and the machines started three days ahead. The cluster took that time, and sealed the future.

**Cause.** The time was saved only beside the configuration, so the cluster took itself for a new one.

**Fix.** Each node saves it in `data.dir` too, and starts from the later of the two. So the time lasts as long as the logs do.

**What lost.** The last stamp in the logs would need no file. But it is known only once a replica has replayed, which may take minutes, and a node that holds no click shard has none.

**What can't be told.** A new or restored cluster has no time to compare with. Nor can any rule tell a true outage from machines and senders that all share one wrong time: the inputs are the same.

**Cost.** One small synced write on the data disk every 5 s, off the click's path.

**Test.** `ClockLeapTest.nothingFollowsALeapThoughEveryConfigurationFolderHasLostItsTime`.
