# A void on an id with millions of event times failed the recount (H5)

**Found by** a reading of the manual, made by a model, and shown by the test.

**How it showed.** One id had 3 million attempts, with event times that differ, and a void gave the time of a retry. With 128 MiB and no spill the recount ended with "Out of Memory Error", so the day would not seal.

**Cause.** `spans` in `name-clicks.sql` had a row for each distinct event time of such an id. Halving the slice of stamps doesn't help, since the void needs the whole history.

**Fix.** Only the earliest and latest time before each void matter. So a stretch of 2^20 positions that has no void of the id is one row, and within the others so is a stretch of 2^10. A void costs about 2,000 rows
at most, however many attempts there are.

To join each attempt with each void would be simpler, but takes their product in time. To find each attempt's next void would sort the attempts, which is what doesn't fit.

**Left.** An id's distinct verdicts must still fit in memory and the spill.

**Tests.** `PeriodRecountTest.norWhenThatIdIsVoided` failed before. `suchAVoidStillSeesEveryRetrysTime` checks the edge. `RecountPropertyTest` was also run once with stretches of 8 and 2 positions, since its logs are short.
