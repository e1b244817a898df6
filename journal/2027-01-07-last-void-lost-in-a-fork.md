# A fork lost a confirmed void with no time, if it was the last entry

**Found by** an independent reading of the changed tests, made by a model. A test's expectation had been changed from one billed click to two.

**How it showed.** A void with no `event_time` is confirmed, and is the last entry of a history that loses a fork. Its holder returns when the click has left the horizon.
The void was left out, so the click stayed billed. It was shown on one shard in a test, and not on a cluster.

**Cause.** A replica can't tell whether the last entry that it drops was committed. Such a void needs its click's time to find it, and `RescuedWrites` added one only to a void that was known to have been committed.

**What failed first.** Just giving it the time harms a client after an ordinary failover: its void is answered `unknown`, is rescued with a time, and the unchanged retry is rejected for having another time.
The repeat of a committed void was rejected like that all along.

**Fix.** Every such void gets the time, and the shard first notes that it gave it, as it notes a retraction that missed. A void with no time that repeats a noted one gets the same time before it is stored, and so is a plain duplicate.
It waits for a rescued lot that is on its way to the log. The rules of counting, the recount and the formats are unchanged.

**The option that lost.** A new version of the rules, for voids whose time is not their sender's. The archive would show that, but the recount, the model and the manual's SQL would all change for one answer.

**Cost.** After an ordinary failover too, the archive may hold a void with a time that its sender didn't give. The simulation's audit demanded that every row be as sent. It now takes a void for its sender's if only
the time was added, and that is the time of a valid attempt of its id which had at most ten minutes of its horizon left. A void with no time takes one more lookup only if its key is held with a time.
The note is not in the archive, so a repeat is rejected again once the verdict store has been rebuilt from that. The void stands all the same.

**Tests.** In `SalvageTest`, `alsoIfThatVoidIsTheLastEntry`, `theRepeatOfAVoidThatWasGivenATimeIsADuplicate` and `aVoidThatWasSentWithItsTimeStillNeedsItInARepeat`; and `RescuedVoidRaceTest.aRepeatWithNoTimeFindsTheVoidThatWaitsForItsEntry`.
