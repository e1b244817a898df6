# After lost disks, a shard goes on from a former voter though a survivor has everything (open)

**Found by** the independent check of the operator's tools in pairs, made by a model.

**The promise.** Going on from the survivors "keeps all that their sound logs hold, and loses what only the lost disks had" ([the runbook](../../docs/runbooks.md#shardhasnoleader)).

**How it showed.** On real nodes with one click shard:

1. Node 3 of three was down. Node 4 was added, and node 3 drained.
2. More clicks were confirmed, and their day was sealed with 400.
3. Nodes 1 and 2 were lost. They got new machines with `--survivor`, and node 3 was started too.
4. `lost-disks-are-gone` was created on each node in turn, 5 s apart.

All shards went on from node 3's old logs. Node 4, which was up and had everything, took that for a fork and dropped its history. The day was sealed anew, in two runs of two.
Where it was a day old, `set-aside resend` brought the clicks back, under another hash. Where it was 15 days old, 300 were too old to bill, and **the day was sealed with 100 clicks.**
With no consent on node 3, the seal and all clicks stayed.

**A second case.** Node 3 was down while node 4 took the place of node 2, which was removed. Then the data disks of nodes 1 and 4 were lost.
No shard went on in a minute after the consent: it "can go on without lost disks only once all its nodes answer: node 2 is not a member". That ran once. It held if node 3 had come back before the loss.

**Cause.** `ForcedReconfiguration.revive` asks only the voters that the node's own log names. An old log names old voters. So it never asks node 4, and waits for a node that no longer exists.

**Fix.** None yet. The node could also ask the roster's other nodes, and go on only from the latest log of all. A removed node could count as empty.

**Test.** None yet.
