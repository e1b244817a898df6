# Past 200 verdicts, a void's cause can be another click (open)

**Found by** the independent check of the fix for causes past 200 verdicts, made by a model.

**How it shows.** An id has 200 verdicts and two clicks of one ad in one window. The void of the second lists the first as its cause, with `complete: false`. The bill is right.

**Cause.** `ChangeFinder.untoldFlip` takes any of the id's clicks in the window, and ignores the verdict's time.

**Fix.** None was tried.

**Test.** None yet.
