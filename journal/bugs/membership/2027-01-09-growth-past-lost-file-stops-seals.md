# A growth past a lost file stopped all sealing

**Found by** the independent check of the core in 0.4.1, made by a model, from reading the fix of [K127](2027-01-09-k127-lost-file-blocks-growth.md). That fix brought it in.
It takes one file of a sealed day that all replicas have lost, and a growth onto a new node. No click is lost, and `status` names the file.

**The promise.** Every period is sealed with no operator, and a cluster grows while it serves. The manual admits that a recount waits for a lost file that it needs, but not that a growth makes it need one.

**How it showed.** One node sealed six days, each with voids, and then lost the first day's file of verdicts. It sealed the next day all the same. A second node was added with `--shards 2`, and the growth ended.
The day after was not sealed: "the recount of click-1 (node 2: its recount failed: verdicts-click-0-0000000000-… is missing)". Shards can't be taken away again.
That happened in both runs, with one replica of each shard. With no file lost, the day was sealed. On 0.4.0 the growth waited, and the day was sealed too.

**The cause.** Any verdict makes a recount look for its id among the verdicts of 63 days. The parent's node answers that from its index of each day, without the file.
The child's node has no index, and can make one only from all the day's files. `Inheritance.doWithout` takes it that a parent which serves without a file doesn't need it.

**A wrong guess.** A first script grew within the one node, and held. An index is named after its day's files, so a child shares that of a parent on its node.

**Fix for files of verdicts.** Before the fence, a child no longer does without a file of verdicts, so the growth waits and names the file, as in 0.4.0. It does so whatever the file's age.
That is the case in which any verdict at all stopped the seal. `InheritedFilesTest.aLostFileOfVerdictsHoldsTheFenceUpUntilItIsBack` failed without it.

**Fix for files of attempts.** After a growth past one of those, a void that named a time near its day needed that day's index. Waiting for them too would have brought K127 back whole.
So a recount that can't make an index now borrows it, checks all its blocks, and keeps it. An index is named after the hashes of its day's files, so the parent's fits.
It is still the recount's own kind of evidence: rows are read from the archive, and one in the lost file still holds the seal, as it would on the parent.

A loan could have made two recounts share one wrong index, and so overrule a right ledger. So a node lends only what it has made, a replica of the same shard is not asked, and a second opinion fails if it has borrowed.
That needs a flag in the request, so loans begin with `upgrade finish`.

An index of the day's remaining files was rejected by reasoning: it would take a lost row for one that never was.

**Cost.** Each recount that needs such a day first tries to make the index, and so hashes that day's files up to the lost one.

**What is left.** Only the nodes that recounted the parent have the index. If they are gone before the first loan, the seal waits for the file, as it would with no growth. So does an adjustment.

No recount can do better. Take two archives that differ only in the lost file: in one it holds the click that a new void names, and in the other it doesn't. The right bills differ by that click's cost.
All that the recount may read is the same in both, but for the file's hashes. The fast path's locators differ, but a recount that believed them would check nothing, and an adjustment needs two independent recounts.
So it waits. `RecountServiceTest.aLostFileOfOtherIdsStopsNoRecountThoughNoNodeHasItsIndex` is expected to fail.

**Tests.** `RecountServiceTest.borrowsTheIndexOfADayThatHasLostAFileButNotForASecondOpinion`, which failed without the loan, and `WrongRecountTest.onlyASecondOpinionIsToldToBorrowNoIndex`.
No Java test covers the loan's way between two nodes. The check's script `growth_past_lost_attempts.py` did, with voids of clicks in the day's other file. It stopped the seal before the fix, and held after it, once with and once without the loss. K127's script passed both ways too.

The wait for a file of verdicts is meant, so [the manual](../../../docs/operations.md) states it, and it has left the known issues.
