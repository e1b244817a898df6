# An offload bucket that lost objects looked healthy for a month

A9. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Objects vanish while the bucket's mark stays. `status` passed until the next scrub reached them. The review did not run it.

**Cause.** `OffloadService.look` reads only the mark, and `BucketScrub` rests 30 days between passes.

**Fix.** Once a minute the leader looks in both buckets for the next days and runs, so many that it comes round to all in a day. It lists a day's files by the start of their names, a thousand segments to a request.
It asks for the receipt and size of each file that a listing lacks, of four more by chance, and of four of the first shard's oldest day, which a rule for expiry takes first.
If a bucket denies one twice, it stops counting as full, so `status` fails and it is filled from the other. A file that is known to be lost in both starts nothing, and neither does a listing that lags.

**A first fix** only asked for eight files a minute. By arithmetic, that missed one lost file among millions until the scrub.

**What stays.** Wrong bytes wait for a read or the scrub, since only reading shows them. So does a lost receipt, which is made again from the object. A new leader begins its round at a random place, so a change of leader can delay a find by another day.

**Cost.** Each minute 32 small requests, and a listing of each bucket for each kind of file in a day; that again for each further 1,440 days of shards or runs. One unpaced pass over both buckets follows a miss.

**Tests.** In `OffloadSimulationTest`: `aBucketThatLosesObjectsButKeepsItsMarkIsFilledAgain`, and `anyOneLostObjectShowsWithinOneRoundOfChecks`, which failed with the first fix. `BucketTest` lists by the start of a name in MinIO.
The round was not run on real nodes.

`soDoesOneThatWasAltered` is expected to fail, and did so for that reason on 20 seeds.
