# One hung disk blocked another node's drain

**Found by** the independent check of the fixes, made by a model, as a suspicion. The simulation confirmed it.

**How it showed.** With a third node's disk hung, a drained node never lost its replica, though its successor served.

**Cause.** No live copy goes before those that stay serve, since a newcomer votes before it has its files. A dead voter is not waited for, but one with a hung disk still answers.

**Fix.** A voter that has served, and now stores nothing, counts as down. The change still needs a majority that stores entries.

**What lost.** Excusing any voter that stores nothing. A newcomer stops storing too when its backlog is full, in the middle of its copy.

**What remains.** [A later leader](2027-01-07-new-leader-waits-for-a-hung-voter.md) took a second fix. A replica that is to move onto the hung node waits, as it would for a dead one.

**Test.** `MembershipTest.aHungDiskHoldsUpAnotherNodesDrain…` in the simulation.
