# A removal didn't end while its request was repeated

**Found by** the independent check of the fixes to the list of nodes, made by a model.

**How it shows.** With a silent node, `POST /v1/nodes/remove` once a second kept it `leaving` for 90 s. It went a second after the last repeat. It came with the fix for [late changes](../membership/2027-01-07-late-roster-change.md), which stays, since that bug could shut a node out.

**Cause.** A request that changes nothing raises the roster's version too, and each new version made `Mover` settle again. Its dismissal names a version too, and waits 0.5 s for the silent node, by when that version was over.

**Fix.** The keeper notes in memory the last version that changed anything else. The mover settles again only after that, and a dismissal holds for any version since. No format changes.

**Test.** `MembershipTest.aSilentNodesRemovalEndsWhileItIsAskedForAgainAndAgain` in the simulation, seen failing. Its first form passed without the fix: the paused node was the control leader, and requests that went to it left gaps. On real nodes, a paused node now left at the sixth repeat.
