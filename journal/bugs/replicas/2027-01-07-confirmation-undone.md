# A node that missed a confirmation undid it (K36)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** The time was confirmed 3 h back while node 3 was paused. Nodes 1 and 2 restarted, and all three were 3 h ahead again.

**Cause.** A starting node joined any running one whose time was not behind its own, and took its lower count of confirmations.

**Fix.** It joins only a node with at least its own count. Otherwise it resumes as after a full stop, and the other takes that. That alone would let a node that confirmed and
died at once take the cluster back by all the hours that it was away. So the overruled node's time still counts, up to the wall clock.

**Costs.** Such a start opens a day of pulling, as a full stop does.

**Test.** `NodeClockTest.aNodeThatMissedAConfirmationDoesNotUndoIt`.
