# A listing of ads went on in another history

**Found by** reading, when [the feed's cursors](../lost-history/2027-01-09-k124-cursors-skip-after-lost-history.md) were fixed.

**How it showed.** Only in a test. The cursor of top ads, or of ads by step, fixes a publish by its number. Once a ledger that had lost its history had published as often again, later pages came from the new history,
so ads could be missing or appear twice. A restored cluster took the old one's cursors likewise.

**Fix.** From `upgrade finish` on, these cursors end in that publish's digest, and `View.require` checks it, as for the feed. `LedgerCursors.fix` does so for both lists.

**Cost.** Each page reads one record of a publish, so a read of top ads always begins on a query thread. It was not timed. A list that no run can hold reads none, since a quiet shard's last run may be on a cold disk.

**Tests.** `LedgerReplicaTest.soAreThoseOfTopAds` and `andThoseOfAdsByStep`. Both failed before.
`WideRankingTest.aSlowRankingGoesOnOnlyWhileSomeoneAsks` stops the query threads one step later, for the new first step, and demands the same.
