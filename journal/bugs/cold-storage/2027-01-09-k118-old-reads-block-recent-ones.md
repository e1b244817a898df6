# With hung buckets, a read of an old day blocked yesterday's

K118. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it showed.** Both buckets hung, and each node was asked twice for an offloaded day's `sources.csv`. For 45 to 60 s no node gave yesterday's, which needs no bucket. Lists of conflicts held each other up in the same way.

**Cause.** `SourcesRoute` and `FindingLists` each had one thread, and fetched their files on it.

**Fix.** `SourcesRoute` waits for files outside its turn. A list's recount learns which files it needs only as it goes, so it starts `WithoutBuckets`. At the first offloaded file it starts again on a second thread, which may wait.

**Weighed, and not built.** Giving up on a bucket after a second, as queries do, would restart the recount for each large file. The period's age doesn't tell either, since a recent retraction can reach an offloaded day.

**Cost.** Two lists can be made at once, each with a quarter of `recount.memory` and `recount.spill`. One that needs a bucket repeats the work that it did before it found that out.

**Tests.** `SourcesRouteTest.aDayWhoseBucketsHangHoldsUpNoOther` and `RecountServiceTest.aListWhoseBucketsHangHoldsUpNoOther`. The finder's script passes on real nodes.
