# K95: After any backfill, ordinary repeats of one id stopped their shard

**Found by** the independent check of billing, on 0.4.0.

**How it showed.** An id had 50,000 attempts and a waiting void, and 30 other ids were backfilled. Then 10,000 more ordinary attempts of the id stopped its shard, and all dashboards, for over seven minutes.

**Cause.** For each duplicate, every replica read all the id's rows in the segments that have any backfilled row, only to learn that none was backfilled.

**Fix.** The leader asks once for each id, off the loop, and `KnownLineages` goes on from where it left off. A duplicate that no void waits for asks nothing.
Nor does an ordinary one that comes over two days after the last backfill. See [the decision](../../decisions/bounded-backfill.md).

The script's other senders now wait under a second. A cluster that 0.4.0 had left in this state took clicks 12 s after it was started with this build, and sealed all 161 confirmed clicks, without `upgrade finish`.

**Tests.** `BackfillWorkTest.repeatsOfAnIdAreReadOnceAfterABackfillOfOthers` in both formats, `theReplayOfEntriesWithoutLinksReadsEachAttemptOnce`, and `StuckIdTest`.
