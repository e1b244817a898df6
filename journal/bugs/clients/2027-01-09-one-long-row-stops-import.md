# One row that was too long for a proxy stopped `import`

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** `files.md`: a bad row is named as `FILE:LINE: problem`, and the rest is sent. `client.md`: each future gives its own item's outcome.

**How it showed.** nginx stood before a node, with its default limit of 1 MiB. Line 101 of 100,001 had a `source` of 1.1 MB.
`import` printed only "the request was refused (HTTP 413)", with no line and no summary, and exited with 1. After a second try, 495 of the
100,000 good rows counted, and 191 in another run. Sent to the node itself, the file gave one bad row, by its line, and all the others counted.

By the code, a Kafka task fails on such a record and again after each restart, with no dead letter. That was not run. It takes a proxy whose limit is below the topic's.

**Cause.** [The earlier fix](2027-01-07-batch-too-large-for-a-proxy.md) halves a batch after a 413, and left this case. `Delivery.read` throws once a single item gets 413.
`Batcher.settle` then fails every future of the batch, also those of parts that were confirmed, and `Upload.run` ends at the first.

**Fix.** Once a part with an item of over 16 KiB gets 413, such items go alone, in their order. One that is refused even then is `REJECTED` as `too_large`, so `import` names its line and the sink makes a dead letter.
A shorter item's 413 still fails the batch, so that a proxy which refuses everything can't turn a topic into dead letters.

Halving until the item is alone, and then growing again, was not built: it takes a dozen refused requests, each with a pause, for every long row.

**Tests.** `ProxyAnswersTest.anItemThatIsTooLongForAProxyIsRejectedAloneAndShrinksNoPart` and `aProxyThatRefusesEverythingRejectsNoItem`, and `RoughSendingTest.aRowThatIsTooLongForAProxyIsNamedByItsLine`. The check's script passes through nginx.
