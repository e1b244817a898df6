# A fork lost a confirmed void with no time, if it was the last entry

**Fixed** by [rows that are set aside](../../decisions/set-aside.md). Nothing is stored again after an ordinary failover, so an operator's resend may give such a void its click's time.

**Found by** an independent reading of the changed tests, made by a model. A test's expectation had been changed from one billed click to two.

**How it shows.** A void with no `event_time` is confirmed, and is the last entry of a history that loses a fork. Its holder returns when the click has left the horizon.
The void is left out, so the click stays billed. Sending the void again with the click's time mends that. It was shown on one shard in a test, and not on a cluster.

**Cause.** A replica can't tell whether the last entry that it drops was committed. Such a void needs its click's time to find it, and `RescuedWrites` adds one only to a void that is known to have been committed.

**What was tried.** Every such void [once got the time](../voids/2027-01-07-void-stored-behind-its-undo.md). An ordinary failover then archived a row that nobody had sent, so that was narrowed, which brought this bug.

Giving it the time was tried again, to see whether only the simulation's check stands against it. The test below then passes, but a client is harmed after an ordinary failover:
a void is answered `unknown`, is rescued with a time in the last ten minutes of its click's horizon, and its unchanged retry is rejected for having another time. So it was left out.

The third attempt cured that retry: the shard noted that it had given the time, and gave it to the retry too. It was undone for two faults that the independent check of the fix, made by a model, showed on real nodes:

- After an ordinary crash the archive held a void with a time that nobody had sent. That breaks `ONLY_SENT_IS_STORED`, and the simulation's audit had been loosened for it. No replica can tell that crash from the fork.
- Voids with no time now waited for rescues. A rescued one whose lookup went stale, at `clock --confirm` after a power cut, was looked up again and waited for itself. The shard then refused every verdict, in 3 rounds of 9.
  Letting the second lookup keep its turn cured this one in a unit test.

**Not tried.** A replica that drops an earlier entry too knows of a fork, and could add the time only then. That would leave the void that is the only lost entry, as in the test.
For that one, the rules of counting would have to keep the time apart from what a retry is compared with.

**Test.** `ResentRowsTest.alsoIfThatVoidIsTheLastEntry`, which was expected to fail.
