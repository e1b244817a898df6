# Two emptied disks of three left an intact survivor unused

**Found by** the independent check of histories, made by a model (K73).

**How it showed.** Nodes 2 and 3 return with empty data folders. Node 1 has everything, yet nothing serves. The only way on was a restore, which loses what node 1 holds since the backup.

**Cause.** An emptied disk is a new voter, which only a majority can admit.

**Fix.** An operator creates `lost-disks-are-gone` in the data folders. The node with the latest log then names the present incarnations as the voters (`Revival`).
It needs no backup, and keeps the seals and tokens too. A ledger shard that is left behind its click shard gets empty batches for the lost ones, and the recount fills them.

**Why not by itself.** The survivor can't tell two destroyed disks from two volumes that are mounted late, and these may hold clicks that it lacks. Going on would turn a delay into a loss.
So the old test, which wanted service with no operator, was wrong. Its successor has the operator's step, and checks the bill. The script for K73 leaves that step out, and still sees a refusal.

**Options that lost.** Making the survivor the only voter: a second survivor would be told that it is unwanted, and delete its folder. Exporting its rows for a restored cluster: that needs a backup, and loses what is over 24 h old.

**What stays.** Old disks that are mounted again afterwards could elect a leader of their own.

**Tests.** `LostMachinesTest.twoEmptiedDisksOfThreeAreFilledFromTheThird`, and `ForkTest.afterTwoDisksWereEmptied`, which also checks that nothing serves before the operator's word.
