# Full requests with long ids end a small node (open)

**Found by** the independent check under stress, made by a model (K41).

**How it showed.** Requests of 10,000 clicks with ids and sources of 128 characters ended a node of 512m. Its heap dump had 231 MB of segments, whose budget is 192 MB.

**Cause.** A segment is full at a quarter of its shard's budget, and three may wait for their files "whatever the budget". But the entry that fills one may add 6 MiB, and the
next is allocated an eighth larger still.

**A fix that was not enough.** At each roll the oldest segments are written until those in memory, the open one included, fit the budget. The cache of log entries now follows the heap too.

**Cost.** With a small heap and huge requests, the loop writes a segment itself more often, which slows the clicks.

**Left.** Parquet files are still built in memory, and the buffers of an entry are outside any budget. The check's script passed once for me, and I took that for
the cure. The independent check of the fixes, made by a model, then ended a node in 4 of 4 runs on busier cores, with 404 MB of byte arrays live. A heap of 1g held. By its reading the budgets
for segments, HTTP, the log's cache and the backlogs add up to 448 of 512 MiB before the ledger takes any. The next attempt should divide one budget among them.

**Tests.** `SegmentedIdIndexTest.segmentsThatFullRequestsOverfillKeepToTheBudget` for the segments, and `SmallHeapTest`, which is expected to fail or pass.
