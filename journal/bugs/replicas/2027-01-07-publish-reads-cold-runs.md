# A publish read old runs that it didn't need

**Found by** a reading of `DeltaCoalescer`, made by a model, and reproduced in a unit test.

**How it showed.** One publish held a verdict on an old click, and both a void and a reinstatement in one of today's windows. It failed if the old click's run was missing. On a cold disk that hangs it would wait, and the
ledger shard's watermark with it.

**Cause.** Such a window's total decides whether its two kinds of verdict get an entry each. It was summed from every run that overlaps any hour between the publish's oldest and newest delta.

**Fix.** A run is opened only if its minutes include that window. The entries are the same, so releases still agree.

**What stays.** A window with both a void and a reinstatement in one publish needs its own runs. A void reaches back about 62 days, so those are cold only if `retention.hot` is shorter, as the manual says.
Batches with turns would not need the read, but the ledger can't tell them from those of format version 1 without a new field in each.

**Test.** `LedgerReplicaTest.norDoesItNeedThatFileBesideAVoidAndARetractionOfAnotherDay`, which fails without the fix.
