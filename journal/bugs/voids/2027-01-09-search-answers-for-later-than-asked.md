# A void missed a duplicate that was stored just before its search began

**Found by** `BackfillSimulationTest`, on seed 63, after other changes had moved its schedules. It was not seen on a real cluster.

**How it showed.** A void was answered `pending`, and the rules said `accepted`. Its time was over a horizon from its click's, and within one of a duplicate's. Both attempts had been stored a few
milliseconds before it. The click would have shown on dashboards until the recount voided it.

**Cause.** `VoidLookups` makes a search's target from a first look at the index, and the target leaves out whatever is stamped later. `SharedSearches` stamped the answer with the moment at which the search
was added, and the entry's own lookup goes back only to that stamp. After any backfill, reads off the loop lie between the two moments, so what was stored in between was seen by neither.

**Fix.** A question carries the stamp at which it was made, and its answer has that. A request's stamp is also never later than its own first look.

**Test.** `SlowVoidsTest.aVoidFindsADuplicateThatWasStoredBeforeItsSearchBegan` forces the schedule, and failed without the fix. Seed 63 passes.
