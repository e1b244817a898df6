# Full requests with long ids end a small node

**Found by** the independent check under stress, made by a model (K41).

**How it showed.** Requests of 10,000 clicks with ids and sources of 128 characters ended a node of 512m. Its heap dump had 231 MB of segments, whose budget is 192 MB.

**Cause.** A segment is full at a quarter of its shard's budget, and three may wait for their files "whatever the budget". But the entry that fills one may add 6 MiB, and the
next is allocated an eighth larger still.

**A fix that was not enough.** At each roll the oldest segments are written until those in memory, the open one included, fit the budget. The cache of log entries now follows the heap too.

The check's script passed once, and I took that for the cure. The independent check of the fixes, made by a model, then ended a node in 4 of 4 runs on busier cores.

**The rest of the cause.** A new dump had 418 MB live. Segments kept to their budget, at 182 MB. But much else doesn't shrink with the heap: buffers that grow with an entry (45 MB), Parquet files
being built (32 MB), waiting requests (30 MB) and the node's own data. The ledgers' sums took 36 MB. Arrays of 24 MB then found no contiguous room.

**Fix.** The shares of segments and ledgers are taken from what is left after those fixed needs (`Replicas.sharedHeapBytes`). An entry joins at most a quarter of a segment, which shrinks the overshoot and
every buffer that follows an entry's size. On the same four busy cores the script then passed twice, with at most 318 MB live after a full collection.

**Cost.** With a small heap, segments and so archive files are smaller: half the size at 512m. At the default heap entries and segments are as before.

**Tests.** `SegmentedIdIndexTest.segmentsThatFullRequestsOverfillKeepToTheBudget` for the segments, and `SmallHeapTest`, a race that failed now and then before.
