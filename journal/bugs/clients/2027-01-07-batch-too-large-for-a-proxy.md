# A batch that was too large for a proxy was never sent

**Found by** the independent check of the clients, made by a model.

**How it showed.** Behind a proxy that takes 1 MiB, `void` with long reasons stopped with 413, on every run.

**Cause.** The client keeps a batch under a node's limit of 16 MiB, and took any 413 as final.

**Fix.** After a 413 it halves the items that it sends at once. The parts go one after another, so the items of a click id keep their order. A single item that gets 413 still fails its batch.

**Cost.** Each such batch finds the size anew, and pauses for up to 0.5 s between its parts.

**Test.** `ProxyAnswersTest.aBatchThatIsTooLargeForAProxyGoesInPartsAndInOrder`.
