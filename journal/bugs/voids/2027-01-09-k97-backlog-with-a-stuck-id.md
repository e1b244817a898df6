# K97: A backlog that repeated one id ended two of three nodes

**Found by** the independent check under stress, on 0.4.0.

**How it showed.** Nine in ten rows of a backlog had the id `undefined`. Requests of 100,000 rows grew slower, and the repeats of the sixth ran two nodes with heaps of 1 GB out of memory.

**Cause.** `BackfillSearch.nearStored` made an object for each stored attempt of the id, and read on after the first had settled the row. Up to twelve such searches ran at once.

**Fix.** A segment's matches are bits, and are read one by one. The search takes the newest segments first, and drops an id once its rows are settled.

**A fix that was not enough.** The first dropped an id only between segments. All 20 requests were confirmed, but their times rose from 2 s to 9 s in a sawtooth:
the other ids were still sought, so all the settled id's rows in the newest segment were read. The search now begins another pass without such ids, and the requests take 0.6 to 1.8 s.
Each is one run, and other changes to the gateway may have come between them.

**The same mistake elsewhere.** A live click whose id was last backfilled with a far time unpacked all the backlog's rows of that id, on the leader's loop.
It now goes back only to the id's last ordinary attempt, and reads one column. That is still on the loop.

**Tests.** `BackfillWorkTest.theSearchForARowEndsAtItsFirstNearAttempt`, `itEndsThereAlsoWhileOtherRowsAreStillSought` and `aLiveClickDoesNotUnpackTheBacklogOfItsId`.
