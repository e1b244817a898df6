# Overlong ids keep a file's good voids from being sent (open)

K133. **Found by** the independent check of clients and connectors, made by a model, on 0.4.0.

**How it shows.** A quarter of a file's 1,000 rows had a URL of 1,500 characters as their id. `void` called 588 of the good rows unconfirmed, and exited with 1. After three tries, 401 were still billed.

**Cause.** `VoidListings.readWaiting` looks up 200 ids at once without checking them. The request gets 413, which fails all its rows.

**Suggested fix.** Check a row's values before it shares a request with others. It has not been tried.

**Test.** `SendingIssuesTest.overlongIdsKeepNoOtherVoidFromBeingSent`.
