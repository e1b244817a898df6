# A node of format 1 that missed the upgrade is not told of its removal (open)

A41. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It shows if that node returns after the cluster's nodes have changed. The review did not run it.

**Cause.** The review did not trace it.

**Suggested fix,** not tried. Have the steps of the upgrade say to upgrade or wipe every node.

**Test.** None yet.
