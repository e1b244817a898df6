# A removed local node ran on after `nodes wait`

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** On a local cluster, `nodes remove 2 --no-wait` and `nodes wait` left node 2's process and folder. After `local down`, `local up` waited 3 minutes for the shut-out node, and exited 1.

**Cause.** Only `nodes remove` stopped the nodes that had left, by the list on which it ended. `nodes wait` only rewrote an admin folder's URLs.

**Fix.** Both end with `Enlisting.forgetRemoved`. It costs nothing. A removal that nobody waits for still leaves the node until one of the two is run.

**Test.** `MembershipTest.waitingForARemovalStopsTheLocalNode` of the system tests failed without the fix. The check's script now ends with `local up` exiting 0.
