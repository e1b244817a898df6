# Two emptied disks of three leave an intact survivor unused (open)

**Found by** the independent check of histories, made by a model (K73).

**Cause.** An emptied disk is a new voter, which only a majority can admit. The survivor can't know whether the other two had confirmed clicks without it.

**Not tried yet.** This is past a minority, so the cluster need not serve by itself. But the only way on is a restore, which loses what the survivor holds since the backup.

**Test.** `LostMachinesTest.twoEmptiedDisksOfThreeAreFilledFromTheThird`, expected to fail.
