# `sources.csv` can fill the data disk, or get 500 (open)

K135. **Found by** the independent checks of sizes and limits and of disks and lost history, made by a model, on 0.4.0.

**How it shows.** On a node with twice its reserve free, one read of a million long sources took all the room, and 11 of 43 requests of clicks got 429 meanwhile.
With 16 shards of 200,000 long sources each, the read always got 500. So it did on a node whose disk was full, where 503 would send the reader to another.

**Cause.** `SourcesRoute.download` lets its database spill a fixed 4 GiB, whatever is free or needed, and passes on I/O errors as they are.

**Suggested fix.** The shards' tables are sorted, so merge them as streams with no spill. Answer an I/O error with 503. It has not been tried.

**Test.** `SourcesRouteTest.aNodeThatCannotWriteItsWorkingFilesSendsTheReaderToAnother` shows the 500. The two cases of size have none.
