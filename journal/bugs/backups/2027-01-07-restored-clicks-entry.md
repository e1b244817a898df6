# A restored click led to an entry that lacks it (O1)

**Found by** a reading of the manual, made by a model.

**How it showed.** The fast path takes a click for a duplicate, and the recount restores it. If its window got an entry in the same publish, the click led there and not to the `recount` entry. The bill was right.

**Cause.** A mend writes the right decision over the wrong one, and causes are found from decisions.

**A wrong guess.** That nothing tells a restored click from the others once it is mended, so that locators would need a new format. But followers accept a false duplicate only if it names an earlier segment. Such a claim leaves
a move in the locator, and a mend keeps the moves. A true click has none.

**Fix.** `IdHistory.wasRestored` looks for that move, and the answer to `ReadChanges` carries the result. `ClickTrail` then prefers the window's `recount` entry. If there is none, because only this replica erred or a missed duplicate
made up for it, the click leads to the published entry as before. Nothing stored changes, so it also holds for days that are mended already.

**Cost.** `explain.click-changes` gains a flag in format version 2. Explaining a click in a mended segment takes up to three more buckets of its locator.

**Options that lost.** The ledger alone can't tell: two clicks of one cost explain an entry equally well. Leaving the click out of the published entry's causes would make a right entry lack a cause when only this replica had erred.
So that entry still lists it and is not `complete`, which is true: the fast path did miscount it.

**What stays.** The click leads to the published entry until `upgrade finish`, and if its locator was lost on every replica, since the moves are lost with it. By reasoning, and not run: in a window that has a `recount` entry for
another cause, a click leads there wrongly if its move came from a mistake that the ledger never saw.

**Test.** `RestoredClickTest`, on three nodes in one process with a false duplicate planted. It fails without the fix. It also checks that the window's other click still leads to the `on_time` entry.
