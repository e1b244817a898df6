# An emptied node can still be called healthy too soon (open)

**Found by** `EmptiedNodeTest`, which failed in one full run of the tests after passing in the one before.

**How it shows.** The status says healthy while an emptied node lacks some of its archive files. A replica names those that were listed before it served, and that was taken for the whole cure.

**Cause.** Not traced. A listing that the replica applies just after it begins to serve is the first suspect. No further fix was tried.

**Test.** `EmptiedNodeTest`, a race that is expected to fail or pass.
