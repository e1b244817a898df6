# A rescued retraction was dropped if the clock leapt under it

**Found by** reading, in the independent check of the fixes for forks, made by a model. It was shown on one shard with the real storage code, and not on a cluster.

**How it showed.** After a fork, the retraction of one void of a rule was rescued while the cluster time leapt two hours. It was not stored, so the rule voided that click again, and it was not billed.

**Cause.** A lookup serves for an hour, and after that the leader looks again. The second round took the verdicts for a sender's, and [a sender may not retract a rule's void ahead of it](../clients/2027-01-08-sender-takes-a-rules-id.md).

**Fix.** That check applies only in the first round. Rescued retractions and a rule's own pass it there, as before.

**What lost.** To repeat the whole request, with its marks, would wait for the turn of rescues that its first round still holds.

**Test.** `VerdictRequestsTest.alsoIfTheClockLeapsBetweenItsLookupAndItsEntry` failed without the fix.
