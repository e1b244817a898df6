# `status` calls a new bucket full while it lacks files (open)

K114. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it shows.** One bucket was replaced, and the other gave wrong bytes until the fill had made its pass. Soon after that fault, `status` passed with 20 to 28 of 124 files missing from the new bucket.
The manual then lets the operator delete the old one. Those files have one copy until the slow scrub reaches them.

**Cause.** `Offloader.fill` counts the bucket as filled at the end of a pass, whatever it failed to copy. The list of lost files holds 20. When these are mended, nothing reports the others.

**Suggested fix.** Remember that a pass overflowed its list, and go on filling until one doesn't. It has not been tried.

**Test.** `OffloadSimulationTest.aNewBucketCountsAsFullOnlyOnceItHasWhatTheOtherCouldNotGiveForAWhile`.
