# One row that is too long for a proxy stops `import` (open)

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** `files.md`: a bad row is named as `FILE:LINE: problem`, and the rest is sent. `client.md`: each future gives its own item's outcome.

**How it showed.** nginx stood before a node, with its default limit of 1 MiB. Line 101 of 100,001 had a `source` of 1.1 MB.
`import` printed only "the request was refused (HTTP 413)", with no line and no summary, and exited with 1. After a second try, 495 of the
100,000 good rows counted, and 191 in another run. Sent to the node itself, the file gave one bad row, by its line, and all the others counted.

By the code, a Kafka task fails on such a record and again after each restart, with no dead letter. That was not run. It takes a proxy whose limit is below the topic's.

**Cause.** [The earlier fix](2027-01-07-batch-too-large-for-a-proxy.md) halves a batch after a 413, and left this case. `Delivery.read` throws once a single item gets 413.
`Batcher.settle` then fails every future of the batch, also those of parts that were confirmed, and `Upload.run` ends at the first.

**Suggested fix.** Give that item `REJECTED` with `invalid` and its size, go on with the others, and let `mostItemsAtOnce` grow again, or the rest goes one item a request.
Keep failing if the item is small enough to be valid, so that a proxy which refuses everything can't turn a topic into dead letters.

**Script.** `system-tests/src/test/resources/known-issues/connectors/one_long_row_stops_import.py`.

**Expected to fail:** `SendingIssuesTest.aRowThatIsTooLongForAProxyIsNamedByItsLine`.
