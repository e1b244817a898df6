# A new `cold.dir` moved nothing while a seal was late, or with a longer `retention.hot`

**Found by** the independent check of the operator's tools, made by a model.

**Cause.** A node that started took no day for old until the one day that had just become old was sealed. It never looked past that day either, though later ones could be cold already.

**Fix.** It asks for the oldest unsealed day, and begins with the last day that it has moved before.

**What stays.** The move to a new folder starts that record over. So after a second restart amid it, or on a node with no click shard, days that are no longer old wait until they are. The manual's `find` shows them.

**Tests.** `ColdMoverTest.sealedDaysMoveWhileALaterOldOneAwaitsItsSeal` and `aColdDayMovesToANewColdFolderThoughItIsNotOld` failed without the fix.
