# With hung buckets, a read of an old day blocks yesterday's (open)

K118. **Found by** the independent check of backups, restores and offloading, made by a model, on 0.4.0.

**How it shows.** Both buckets hung, and each node was asked twice for an offloaded day's `sources.csv`. For 45 to 60 s no node gave yesterday's, which needs no bucket. Lists of conflicts held each other up in the same way.

**Cause.** `SourcesRoute` and `FindingLists` each have one thread, and fetch their files on it. `ArchiveFiles.read` sets no limit on the wait for a bucket.

`SourcesRoute` now waits for files outside its turn, so only the conflicts are left.

**Suggested fix.** Fetch the files before taking the thread, and give up on a bucket as soon as other queries do. It has not been tried.

**Test.** `SourcesRouteTest.aDayWhoseBucketsHangHoldsUpNoOther` passes. The conflicts have none.
