# A void that was never committed was stored hours later, behind its undo

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** the independent check of the fixes, made by a model. It came with the [rescue of dropped rows](../lost-history/2027-01-07-machine-put-back.md).

**How it shows.** A leader is cut off and crashes, and its last voids are answered `unknown`. An hour later they are undone with `retract_if_found`, which finds none. The node returns, and the clicks become void.

**Cause.** A replica can't tell whether the last entry that it drops was confirmed, so it stores that again too.

**Fix.** Rescued rows go to the leader in requests of their own, with the stamps that they had (`RescuedWrites`). A void is left out if the shard has noted a retraction that missed it.
For a void that is known to have been committed, only a later miss counts, since "miss, then void" must leave the click void.

Format version 1 notes no misses. So a replica keeps no verdict of its last entry until it has seen its whole log committed in version 2. Asking only for the present version is not enough:
the upgrade may finish between a node's return and the drop.

**The same kind.**

- A void with no `event_time` named whichever click had its id at the new stamp, or none. It now gets the time of the click that it named at its first stamp, if that has left the horizon and a fork has lost the void.
  One that may never have been committed is left out then. At first that got a time too, and so an ordinary failover archived a row that nobody had sent (`SimulationTest`, 1 of 1,000 schedules).
- An attempt that was never committed came back as a duplicate of its own retry, and moved the end of its id's horizon. A later click with that id was then not billed. It is now left out.
- A `retract_if_found` that was never committed came back as a plain retraction, and withdrew a void that had followed the miss of its retry. A reading by a model found that. It is left out too.
- A verdict that may never have been committed is left out if its key is held.

**What lost.** Leaving out the last entry's verdicts always would lose confirmed voids after a fork. Storing the undone void with a retraction would hold its key, and a miss must cancel no later void.

**Cost.** The leader searches its locators for each rescued attempt: ten minutes of them after an ordinary failover, and up to two days after a long absence. Nothing is on a click's path.
Until an upgrade is finished, a fork loses the verdicts of its last entry, as in the release before. A void that was answered `unknown` and not undone may still take effect late.

**Tests.** `RescuedLotsTest.aVoidThatWasNeverCommittedDoesNotOutliveItsUndo` and `aRetractionThatWasNeverCommittedWithdrawsNoVoidThatFollowedItsMiss`; `LateVoidTest`, with a real failover in both format versions; and in `SalvageTest`, `aConfirmedVoidFallsOnlyToAMissThatCameAfterIt`,
`aVoidWithNoTimeKeepsItsClickThoughTheIdHasAnother` and `anAttemptThatWasNeverCommittedDoesNotMoveItsIdsHorizon`.
