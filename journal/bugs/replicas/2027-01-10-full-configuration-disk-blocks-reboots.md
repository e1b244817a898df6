# One node's full configuration disk kept rebooted nodes from voting (open for new logs)

**Found by** the independent check of every promise, made by a model, in [the fix that passes marks on](2027-01-10-new-machine-never-heard-of-a-move.md).

**The promise.** After crashes and power loss, even on all nodes at once, [the cluster resumes with no operator](../../../docs/promises.md#what-any-minority-means).

**How it showed.** Of three real nodes, node 3 had its configuration folder on a full disk, and went on serving. Node 2's data disk was replaced twice. Then all three rebooted with intact disks.
No shard had a leader for the 90 s of the test. `status` named the full disk, but also told the operator to bring another node back, or to run `nodes trust` for nodes 1 and 2.
Once the disk had room, the cluster resumed and all clicks were counted.

| code | node 3's configuration disk | runs | result |
|---|---|---|---|
| 08dd31eb | Full | 2 | Stayed down |
| 08dd31eb | With room | 1 | Resumed |
| The commit before b5209fff | Full | 1 | Resumed |
| 0.4.0 | Full | 1 | Resumed |

In another run, one replaced disk was enough and only node 1 rebooted. The others served, and node 1 did not vote until the disk had room.

**Cause.** A node vouches for a rebooted one only once it has synced a mark of the new run. Each new log takes a slot in `peers.marks`, and now a second for a mark that is passed on. With 16 shards the file reached the end of its first block.
`MarkFile.flush` throws at the first slot that can't be written, so `MarkFile.sync` counts no slot as synced, not even node 1's, which had its place already. Of three voters, a rebooted one needs both others.
The fix's page lists the cost that such a node proves nobody, but not that one node can so stop the cluster.

**Fix.** `MarkFile.sync` tries every slot, syncs, counts those that were written, and only then fails. `DiskIdentity` had flushed first, and so never got as far as either file's sync.
The same check then read that the node also stopped renewing its lease, so that a plain restart 5 minutes later counted as a reboot. It now renews it whatever else fails.

The finder's script demanded that all three nodes get ready, and still failed. Changed to ask nodes 1 and 3, it saw them resume, and all 300 clicks were counted, 100 of them sent before the disk had room. That was one run.

**Still open.** Node 2's new logs have no slot on node 3, so node 2 waits until there is room. If both other nodes had new logs, their shards would stop. Vouching with no stored mark, as 0.4.0 did, can lose clicks.
Empty slots that are written ahead would put this off, but a disk that stays full would use them up. That was not built.

**Tests.** `PeerMarksTest.aFullDiskKnowsTheRunsThatItCanStoreAndNoOthers` and `BootMarksTest.timeThatANodeRunsWithoutSavingItsMarksIsNoStop` failed without their fixes.
The second at first passed without its fix, since the lease was renewed once more before a mark came that could not be saved. `aFullDiskKnowsTheRunOfANewLog` is expected to fail.
The script is `known-issues/operator/full_configuration_disk_blocks_reboots.py` in the system tests' resources.
