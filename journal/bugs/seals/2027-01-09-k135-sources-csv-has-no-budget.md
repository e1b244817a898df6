# `sources.csv` could fill the data disk, or get 500

K135. **Found by** the independent checks of sizes and limits and of disks and lost history, made by a model, on 0.4.0.

**How it shows.** On a node with twice its reserve free, one read of a million long sources took all the room, and 11 of 43 requests of clicks got 429 meanwhile.
With 16 shards of 200,000 long sources each, the read always got 500. So it did on a node whose disk was full, where 503 would send the reader to another.

**Cause.** `SourcesRoute.download` lets its database spill a fixed 4 GiB, whatever is free or needed, and passes on I/O errors as they are.

**Fix.** The tables are sorted, so `SourceMerge` merges them as streams, with no spill: once to find the least source that fits, and once to give the rows.
Each table is first turned into a compressed working file, since a Parquet reader for each of 512 shards would hold a row group each.
Before each write the route checks that the disk stays above `disk.reserve` and that the client is still there. It answers 503 without room, and for any I/O error.

**What the fix broke.** At `disk.reserve` even the smallest read got 503, though days still seal there, so that no node might give it. The independent check of disks and backups found that.
A read of up to 8 MiB, and a 64th of the free space, may now use the reserve. `SourcesRouteTest.aSmallReadIsAnsweredAtTheReserve` failed before. The test of the refusal read an empty table, and now reads a large one.

**Not chosen,** and not built.

- Keeping the query, with a spill by the free space. That ends the full disk, but 16 shards of long sources would still fail for good.
- Keeping the query, for one range of hashes at a time. Each range reads all tables, so the time grows with the square of the shards.

The rule of which sources fit now stands twice, in SQL for one shard and in Java for the sum. A test holds them to each other.

**Tests.** `SourcesRouteTest`, whose case of the 500 failed before, and `SourceMergeTest`. All three scripts pass on real nodes.
