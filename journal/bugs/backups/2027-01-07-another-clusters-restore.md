# A node served from a folder that was restored for another cluster

**Found by** the independent check of the operator's tools, made by a model (K23).

**How it showed.** Three nodes are restored, the operator goes back to an older snapshot with a new `init`, and misses one node. That node voted and led with
the other snapshot's state until it was outvoted.

**Cause.** A restore wrote no label, and a node labels any folder without a log as its own.

**Fix.** A restore writes `disk.label`, so the check that refuses another node's folder applies. Its disk id is 0 until the node first starts, which is also how a
repeated restore knows that it may go on. Before the label, it deletes every checkpoint of an earlier restore. Otherwise one that is cut short, or that
gives the node other shards, would leave the old state under the new name.

**What lost.** A marker file of its own is one more format. A label with its final id would be simpler, but a kept copy of the restored folder would then pass
for the founder's first disk. Emptying the folder first could delete a backup that was named by mistake.

**Later.** A folder that 0.2.0 restored, and that no node has started on, has no label, and was still believed. A folder with checkpoints but neither a log nor a label is now refused, since restoring again is cheap.

**Test.** `FolderOwnerTest.aFolderThatWasRestoredForAnotherClusterIsRefusedUntilItIsRestoredAgain`.
