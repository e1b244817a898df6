# `upgrade status` promises a way back that an upgrade with all nodes stopped lacks (open)

**Found by** the [independent check of stored data](../measurements/check-of-stored-data-0.4.1.md), made by a model. It takes plain use, and loses nothing.

**The promise.** [Upgrading](../../docs/upgrading.md) says that the way back to 0.2.0 or format version 1 is "from copies of the folders". The command contradicts it.

**How it showed.** After step 4 of the upgrade with all nodes stopped, `upgrade status` prints "the cluster writes format version 2; all nodes speak a newer one, and can go back until: clickledger upgrade finish".
The old release then refuses to start: 0.2.0 with `disk.label has format 2`, and 62b83da with "the cluster has finished an upgrade to format version 2". An operator who believes the line may delete the copies, or stop a node in vain.

The script showed it once with each of those two. Coming from 0.3.0, the line is the same and the node goes back.

**The cause.** `UpgradeCommand` words the state `ready` alone. The control leader raises format version 1 to 2 by itself, and the cluster then looks like one of 0.3.0.

**Not tried.** Naming the release: at format version 2, "can go back to 0.3.0".

**The script** is [status_promises_a_way_back.py](../../system-tests/src/test/resources/known-issues/operator/status_promises_a_way_back.py). There is no `@KnownIssue` test.
