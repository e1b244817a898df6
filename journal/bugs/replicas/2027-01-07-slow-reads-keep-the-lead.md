# A disk whose reads took 400 ms kept its leads

**Found by** the independent check of the fixes, made by a model.

**How it showed.** All that its shards read for retries, voids and seals was slow, while two sound nodes stood by.

**Cause.** Only a single read of 0.5 s counted against a leader.

**Fix.** Once the trial reads of over 0.2 s outnumber the others by ten, the node says in its letters that it reads slowly. The rule that evens out leads then moves them off it, and never to it. Its growing wait keeps a lead from going round when leading is what makes a disk slow.

**What lost.** Calling such a node unfit to lead. If all disks are slow, a stuck leader would have no successor.

**What stays.** A recount that runs on that node is slow, and is left to finish as long as it moves.

**Tests.** In the simulation, `SickNodeTest.aNodeWhoseDiskIsAlwaysSlowLeadsNothingUntilItIsQuickAgain`, which failed before, and `whereAllDisksAreSlowALeaderStaysUnlessItSticks`.
