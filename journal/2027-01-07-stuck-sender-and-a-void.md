# A void on an id with millions of event times can fail the recount (H5, open)

**Found by** a reading of the manual, made by a model, and shown by the test.

**How it shows.** One id has 3 million attempts, with event times that differ, and a void gives the time of a retry. With 128 MiB and no spill the recount ends with "Out of Memory Error", so the day would not seal.
With 1 million it ends well, and so it does with 3 million if the void has the click's own time, or none. The default limits, 1 GB and 32 GB of spill, were not tried.

**Cause.** By reading, `spans` in `name-clicks.sql` has a row for each distinct event time of such an id. Halving the slice of stamps doesn't help, since the void needs the whole history.

**Why it stays.** No fix was tried. The earliest and latest time before each void would do in place of `spans`. Raising `recount.memory` or `recount.spill` is the remedy.

**Test.** `PeriodRecountTest.norWhenThatIdIsVoided` is expected to fail.
