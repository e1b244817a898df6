# A fork loses a confirmed void with no time, if it is the last entry (open)

**Found by** an independent reading of the changed tests, made by a model. A test's expectation had been changed from one billed click to two.

**How it shows.** A void with no `event_time` is confirmed, and is the last entry of a history that loses a fork. Its holder returns when the click has left the horizon.
The void is left out, so the click stays billed. Sending the void again with the click's time mends that. It was shown on one shard in a test, and not on a cluster.

**Cause.** A replica can't tell whether the last entry that it drops was committed. Such a void needs its click's time to find it, and `RescuedWrites` adds one only to a void that is known to have been committed.

**What was tried.** Every such void [once got the time](2027-01-07-void-stored-behind-its-undo.md). An ordinary failover then archived a row that nobody had sent, so that was narrowed, which brought this bug. No other fix was tried.

**Test.** `SalvageTest.alsoIfThatVoidIsTheLastEntry` is expected to fail.
