# A backup waited for one sick node at every file

**Found by** the independent check of the core, made by a model.

**How it showed.** Reads of node 1's disk hung. A backup that takes 11 s with that node dead copied nine files a minute.

**Cause.** Each file was asked of the lowest node first, and each try there cost 20 s.

**Fix.** For each shard, the nodes that have failed least are asked first.

**Left.** An export took 44 s in place of 5 beside such a node.

**Test.** `AgedBackupTest.aNodeThatGivesNothingIsAskedOnce`.
