# Past 200 verdicts, a void's cause could be another click

**Found by** the independent check of the fix for causes past 200 verdicts, made by a model.

**How it showed.** An id has 200 verdicts and two clicks of one ad in one window. The void of the second listed the first as its cause, with `complete: false`. The bill was right.

**Cause.** `ChangeFinder.untoldFlip` took any of the id's clicks in the window, and ignored the verdict's time. So did a reinstatement, and a void that had waited.

**Fix.** `UntoldClicks` chooses by the rules of counting, among the clicks that were stored by then. A retraction names no click, so its key gives the position of its void, and that row is judged. Nothing new is stored.

**Cost.** None for a window with one click of the id. Otherwise a search of the id's attempts, as for the void itself.

**Test.** `CausesTest.pastTheToldVerdictsEachTurnNamesItsOwnOfTwoClicksInOneWindow`, on one real click shard. It fails with any click taken. It was not run on real nodes.
