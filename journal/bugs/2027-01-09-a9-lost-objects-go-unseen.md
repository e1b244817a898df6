# An offload bucket that lost objects looked healthy for a month

A9. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Objects vanish while the bucket's mark stays. `status` passed until the next scrub reached them. The review did not run it.

**Cause.** `OffloadService.look` reads only the mark, and `BucketScrub` rests 30 days between passes.

**Fix.** Once a minute the leader asks both buckets for the receipts and sizes of up to eight files: four of the first shard's oldest day, which a rule for expiry takes first, and four of a random day, or one run.
If a bucket denies one twice, it stops counting as full, so `status` fails and it is filled from the other. A file that is known to be lost in both starts nothing.

**What stays.** It is a sample. A loss of one file in a hundred shows within about half an hour, by arithmetic. One lost file among millions, or wrong bytes of the right size, still wait for a read or the scrub.

**Cost.** Up to 32 small requests a minute, and one unpaced pass over both buckets after a miss.

**Test.** `OffloadSimulationTest.aBucketThatLosesObjectsButKeepsItsMarkIsFilledAgain`.
