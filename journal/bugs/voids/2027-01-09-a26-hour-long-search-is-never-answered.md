# A void whose search took over an hour was never answered

A26. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** It takes billions of attempts with one id. It was shown only on one shard with a scripted loop, whose time moves by hours during each search, and never on a running cluster.

**Cause.** `SharedSearches` dropped a search that was over an hour old, and began again. `EntryVoids` can add only an hour to a result.

**Why the old result can't be kept.** An ordinary search ends as soon as no click of the next hour can be nearer. So it may overstate its click's distance, and miss the click that is next once that one is 60 days old.

**Fix.** A search that grows too old is replaced by a *sequel*, which takes no short cut and is not dropped for its age. It gives each click's distance by all attempts up to its stamp. The next sequel reads only from there, and keeps the
lesser distance of each click, as `EntryVoids` does. If no attempt near the void's time can come any more, the result never grows old. No request waits for a sequel that is already too old, since `VerdictScreen` could reject a void on its result.
Only the leader's search changed, and no format.

**The model.** `ResumedSearchTest` gives two shards the same random attempts of a reused id. One searches slowly while hours pass, and the other at once. They must give the same status and void the same click, which they did in 2,000 schedules.
It catches a sequel that forgets the earlier clicks, or skips four hours. Its first workload missed the second of those, and was changed. It misses a result that is taken for final too soon, so that has a scripted test.

**Left.** The search for the lineage of an id with a backfilled attempt is still dropped after an hour. `SlowVoidsTest.soIsOneOfAnIdWithABackfilledAttempt` is expected to fail. Its void was answered when the hours were left out.

**Cost.** After a leap of the cluster time, a search that was under way reads three days for its ids, where one often did.

**Tests.** Those, and `SlowVoidsTest.aVoidIsAnsweredThoughEachSearchOutlastsAnHour` and `aSearchThatOutlastsAnHourIsFollowedByOneOfOnlyWhatHasComeSince`.
