# `upgrade status` promised a way back that an upgrade with all nodes stopped lacks

**Found by** the [independent check of stored data](../../measurements/check-of-stored-data-0.4.1.md), made by a model. It takes plain use, and loses nothing.

**The promise.** [Upgrading](../../../docs/upgrading.md) says that the way back to 0.2.0 or format version 1 is "from copies of the folders". The command contradicted it.

**How it showed.** After step 4 of the upgrade with all nodes stopped, `upgrade status` printed "the cluster writes format version 2; all nodes speak a newer one, and can go back until: clickledger upgrade finish".
The old release then refuses to start: 0.2.0 with `disk.label has format 2`, and 62b83da with "the cluster has finished an upgrade to format version 2". An operator who believes the line may delete the copies, or stop a node in vain.

A script on one node showed it once with each of those two. Coming from 0.3.0, the line was the same and the node went back.

**The cause.** `UpgradeCommand` worded the state `ready` alone. The control leader raises format version 1 to 2 by itself, and the cluster then looks like one of 0.3.0.

**The fix.** At format version 2 the line ends in "(to 0.3.0, but to no earlier release)". The same two cases were run again, and both `status` and `upgrade status` said so.

**The test** is `UpgradeCommandTest.theWayBackFromFormatVersion2NamesItsOnlyRelease`.
