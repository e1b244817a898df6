# K94: One backfilled row ended most nodes, and again after each restart

**Found by** the independent check of billing, on 0.4.0.

**How it showed.** One id had 6 million attempts and a waiting void. One backfilled row of it ran two or three nodes with heaps of 1 GB out of memory. The row was in the log, so each restart ended alike.
Once the id had a backfilled row, a void, a story or the check after a seal did the same.

**Cause.** `Lineage` kept every attempt of the id, and `Verdicts.addAttempt` read it while the entry was applied.

**Fix.** A lineage folds attempts as they are read. The leader reads it off the loop and logs the click. An entry of 0.4.0 has no such link, so it takes one search in bounded memory.
[The decision](../../decisions/bounded-backfill.md) has the design and the runs, also those on a cluster that 0.4.0 had left in this state.

**The same mistake elsewhere.**

- After the roll at a cut, every replica searched again for the entry's voids and backfilled rows. It now keeps what the leader found.
- The recount compared [each void with each attempt](../seals/2027-01-09-voids-of-a-backfilled-id-stop-the-seal.md).
- The screen got no candidates for the old voids of a backfilled id, and took them all to wait. So it rejected a request's 101st as `too_many_waiting`, though each named a click. This was found by reading.

**Wrong turns.**

- The check after a seal first read a lineage only for the times of voids. It also asks for those of retractions, and so never ended. `SoundHistoriesTest` showed that in all ten seeds with backfills.
- The first two versions of the test of the cut passed without the fix. They counted searches at an interface which the index's own search doesn't cross. The test now counts reads of the archive.

**Tests.** All 13 cases of `BackfillWorkTest` fail without the fix. `LineageTest` compares the fold with the written rules. `StuckIdTest` has 0.4.0's jars store an entry that they can't apply, and then seals the day with this build.
No test in CI fills a heap; the scripts did that.
