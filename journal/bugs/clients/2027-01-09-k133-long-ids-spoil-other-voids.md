# Overlong ids kept a file's good voids from being sent

K133. **Found by** the independent check of clients and connectors, made by a model, on 0.4.0.

**How it showed.** A quarter of a file's 1,000 rows had a URL of 1,500 characters as their id. `void` called 588 of the good rows unconfirmed, and exited with 1. After three tries, 401 were still billed.

**Cause.** `VoidListings.readWaiting` looked up 200 ids at once without checking them. The request got 413, which failed all its rows.

**Fix.** A row with an overlong id is bad as it is read, for sending, previewing and retracting alike. After a 413, as from a proxy, the ids are read singly.

**Test.** `RoughSendingTest.overlongIdsKeepNoOtherVoidFromBeingSent`.
