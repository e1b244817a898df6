# A move filled the disks to the last byte

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Four nodes with three replicas had less than twice `disk.reserve` free. The operator added a node, as the runbook for
DiskFilling said. The replicas followed to five, so each old node began to copy the shards that it lacked, and all four ended with no byte
free. Every click got 429, the day didn't seal, and replicas restarted in a loop.

**Causes.**

1. DiskFilling and WritesRefused still advised more nodes, though those have given no room since the replicas follow them.
2. The copy of a checkpoint never looked at the free space.

**Fix.**

- The runbooks say to fix the number of replicas first, and what that costs.
- Before each file, a replica whose node is no voter waits until `DiskSpace.canSpare` it, and logs that once a minute. A voter copies as
  before, also one with an empty disk, since a majority may need it.
- Fewer replicas, or a resume, are planned from the shards' voters rather than from their targets.

**What failed.** With the wait alone, neither `nodes replicas 3` nor `nodes resume` backed out. The plan took the unfinished replica for a placed
one, kept it and dropped a whole one, so the move waited for ever. That led to the last part. The test of a restart first expected the
partial copy to stay, but it was gone and the replica waited with no file, which is as good.

**On the real programs,** with 2.8 million clicks and a reserve of 16 MiB, the four copies now stop with 20 or 21 MiB free. Clicks are accepted,
the day seals and no replica restarts. The move to five replicas doesn't end, since it can't fit. `nodes replicas 3` then settles in 7 s, and the partial copies go.

**Cost and limits.**

- A move that would just have fitted into the reserve now waits, even one that replaces a removed node's replica.
- `status` and `nodes list` show the missing replicas, but only the log gives the reason. That would take a new field in the nodes' reports.
- Only files wait. A new replica's log takes room as any other's, and a partial copy keeps what it has until it is called off.
- A plan still evens out the nodes without knowing their free space, so a change that is taken back may ask for another move onto a full node.

**Test.** `MoveWithoutRoomTest` in the simulation. Four of its cases fail without the fix, and two of those with the wait alone. The other two show that voters don't wait.
