# A founder that was lost before the founding ended left a cluster that was never founded (H13)

**Found by** the simulation, in 2 of 1,000 schedules.

**Cause.** Each node recorded the first disk that it heard of from every founder, for good, and all the lists must agree. A founder that returned with fresh folders had another disk, so they never did.

**Fix.** Safety needs only that a node never changes a whole list. So no node notes another's disk by itself. The first founder draws up the list once all the others answer the same round of questions, and the others take it from any node that has it.
A founder that is lost before that is listed with its new disk. One that is lost later takes the list too, so the others found, and it joins as a newcomer. No message or file has changed its format.

**Option that lost.** Starting again once lists differ: the lost machine may have seen the agreement and founded, and two sets of voters could then both find a majority.

**What stays.** Nodes of format version 1 record as before, and lists that differ already stay so. With one replica, a shard whose founder is lost just after the list is drawn up is as lost as it would be a day later.

**Tests.** `FoundingTest.aClusterIsFoundedThoughAFounderLostItsFoldersBeforeTheAgreement` and `alsoIfAnyFounderLosesThemAtAnyMoment`, both seen failing. The simulation's rule was that a list only grows. It is now that
a list changes once, from the node's own disk to a whole one, and that no node takes it for agreed before all founders have recorded it.
