# Two commands set aside the same local node

**Found by** an independent check, made by a model, as a lead.

**How it showed.** With `nodes remove` and `nodes wait` running together on a local cluster, `nodes wait` exited with 1 and "no such file". The removal had succeeded.

**Cause.** Since [both stop the removed node](../membership/2027-01-07-removed-local-node-runs-on.md), both wait for its process to end and then move its folder. The second move failed.

**Fix.** A failed move is no error if the folder is gone and `removed-node-N` is there.

**Test.** `LocalNodeTest.twoCommandsMayRetireOneNode` failed without the fix.
