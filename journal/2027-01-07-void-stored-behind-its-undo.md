# A void that was never committed is stored hours later (open)

**Found by** the independent check of the fixes, made by a model. It came with the [rescue of dropped rows](2027-01-07-machine-put-back.md).

**How it shows.** A leader is cut off and crashes, and its last voids are answered `unknown`. An hour later they are undone with `retract_if_found`, which finds none. The node returns, and the clicks become void.

**Cause.** A replica can't tell whether the last entry that it drops was confirmed, so it stores that again too.

**Not fixed,** and no fix was written. Leaving out that entry's verdicts would lose confirmed voids after a fork. A rescued void could be dropped where the shard has noted a retraction that missed it. Until then, a sender
that repeats a void until it is confirmed, or undoes it with `retract`, is safe.

**Test.** `RescuedLotsTest.aVoidThatWasNeverCommittedDoesNotOutliveItsUndo`, expected to fail.
