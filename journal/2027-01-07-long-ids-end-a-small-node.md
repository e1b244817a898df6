# Full requests with long ids ended a small node

**Found by** the independent check under stress, made by a model (K41).

**How it showed.** Requests of 10,000 clicks with ids and sources of 128 characters ended a node of 512m. Its heap dump had 231 MB of segments, whose budget is 192 MB.

**Cause.** A segment is full at a quarter of its shard's budget, and three may wait for their files "whatever the budget". But the entry that fills one may add 6 MiB, and the
next is allocated an eighth larger still.

**Fix.** At each roll the oldest segments are written until those in memory, the open one included, fit the budget. The cache of log entries now follows the heap too.

**Cost.** With a small heap and huge requests, the loop writes a segment itself more often, which slows the clicks.

**Left.** Parquet files are still built in memory, and the buffers of an entry are outside any budget. The check's script is a race, so its passing proves little.

**Test.** `SegmentedIdIndexTest.segmentsThatFullRequestsOverfillKeepToTheBudget`.
