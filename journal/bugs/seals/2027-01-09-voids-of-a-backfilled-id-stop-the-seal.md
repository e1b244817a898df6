# Many voids on a backfilled id with millions of attempts held up the seal

**Found** while the fix of [K94](../voids/2027-01-09-k94-one-backfilled-row-ends-nodes.md) was tried on three real nodes. 0.4.0 has the same query.

**How it showed.** One id had 6 million attempts, some of them backfilled, and 1,000 voids that each gave a duplicate's time. In two runs the day had not sealed after five and six minutes.

**Cause.** The recount's `name-clicks.sql` compared each such void with each attempt, twice.

**Fix.** It cuts each click's attempts into spans at the voids' positions and times, and compares voids with spans. The same day then sealed with no adjustment in 282 s, on four cores that two other clusters and a test run shared.
Linking the id's attempts one by one still takes the recount about 100 s. The work also still grows with the square of one id's voids, if their times differ.

**A wrong turn.** The first test wrote its 400,000 rows through `TestArchive`, which had not finished after four minutes. It now makes them in SQL.

**Test.** `PeriodRecountTest.norVoidWithRow`. `RecountPropertyTest` checks the results against the model.
