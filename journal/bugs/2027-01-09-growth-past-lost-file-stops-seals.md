# A growth past a lost file stopped all sealing (open for files of attempts)

**Found by** the independent check of the core in 0.4.1, made by a model, from reading the fix of [K127](2027-01-09-k127-lost-file-blocks-growth.md). That fix brought it in.
It takes one file of a sealed day that all replicas have lost, and a growth onto a new node. No click is lost, and `status` names the file.

**The promise.** Every period is sealed with no operator, and a cluster grows while it serves. The manual admits that a recount waits for a lost file that it needs, but not that a growth makes it need one.

**How it showed.** One node sealed six days, each with voids, and then lost the first day's file of verdicts. It sealed the next day all the same. A second node was added with `--shards 2`, and the growth ended.
The day after was not sealed: "the recount of click-1 (node 2: its recount failed: verdicts-click-0-0000000000-… is missing)". Shards can't be taken away again.
That happened in both runs, with one replica of each shard. With no file lost, the day was sealed. On 0.4.0 the growth waited, and the day was sealed too.

**The cause.** Any verdict makes a recount look for its id among the verdicts of 63 days. The parent's node answers that from its index of each day, without the file.
The child's node has no index, and can make one only from all the day's files. `Inheritance.doWithout` takes it that a parent which serves without a file doesn't need it.

**A wrong guess.** A first script grew within the one node, and held. An index is named after its day's files, so a child shares that of a parent on its node.

**Fix, in part.** Before the fence, a child no longer does without a file of verdicts, so the growth waits and names the file, as in 0.4.0. It does so whatever the file's age.
That is the case in which any verdict at all stopped the seal. `InheritedFilesTest.aLostFileOfVerdictsHoldsTheFenceUpUntilItIsBack` failed without it.

**What is left.** After a growth past a lost file of attempts, a void that names a time near that file's day needs the day's index, which the child's node can't make.
A recount that moves to another replica meets the same. Waiting for those files too would bring K127 back whole. To end both, a recount must be able to fetch another node's index.

**The test** of that is `known-issues/promises/growth_past_lost_attempts.py`. On the fix, it stopped the seal in both runs, with voids of clicks in the day's other file. The old node alone had sealed such a void, and the control passed. It has none in Java.
