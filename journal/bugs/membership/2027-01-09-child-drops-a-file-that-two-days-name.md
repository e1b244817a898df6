# A child deleted a file that a later day still named

**Found by** the simulation, once other fixes had shifted its timing. It was not shown on real nodes.

**How it showed.** `InheritedFilesTest.aChildDropsOldDaysAndALaterOneNeverGetsThem` broke `CHECKPOINT_IS_WHOLE`: a child deleted a carried file that its checkpoint named. The parent keeps its own for ever, so nothing was lost.

**Cause.** The request to keep a recount's files may be repeated, and the day that is open each time names them. A child that dropped the earlier day deleted all its files.

**Fix.** It spares those that its checkpoint or a remaining day names. That reads the remaining manifests once for each dropped day.

**Test.** The same test now repeats such a request on every day, so it no longer depends on timing. It was seen failing.
