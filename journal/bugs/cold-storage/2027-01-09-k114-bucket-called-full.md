# `status` called a new bucket full while it lacked files

K114. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it showed.** One bucket was replaced, and the other gave wrong bytes until the fill had made its pass. Soon after that fault, `status` passed with 20 to 28 of 124 files missing from the new bucket.
The manual then lets the operator delete the old one.

**Cause.** `Offloader.fill` counted the bucket as filled at the end of a pass, whatever it had failed to copy. The list of lost files holds 20. When these were mended, a slow new pass began, and nothing reported the others.

**Fix.** When a full list gets shorter, the bucket whose fill began last stops counting as full (`Offloaded.refilling`). The new pass runs as a fill, and `status` fails until it has ended. No format changes.

**Weighed, and not built.** Never counting a bucket as full while the list is full would let 20 files that are lost for good stop all offloading. A new field would have helped only after `upgrade finish`.

**Cost.** Nothing is offloaded during that pass, and `scrub.rate` doesn't pace it.

**Test.** `OffloadSimulationTest.aNewBucketCountsAsFullOnlyOnceItHasWhatTheOtherCouldNotGiveForAWhile`, which was an expected failure, and now demands the whole fill. The finder's script passes on real nodes.
