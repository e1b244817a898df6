# The Java client crawled once a batch went in parts

**Found by** the independent check of the clients, made by a model, as a lead.

**How it showed.** Behind a proxy that takes 6 kB and answers one request in twenty with 408, 15 s of load were not sent in two minutes. With a stub, 256 items in parts of one took 100 s. Nothing confirmed was lost.

**Cause.** Every part counted as a retry, so up to 500 ms of pause followed it, even if it was confirmed. And each 408 halved the parts for the rest of the batch.

**Fix.** No pause follows a part that leaves nothing to repeat. After four such parts in a row that took under a second each, the size doubles, but never past what a 413 has left it at. Parts on a slow link take longer, so they don't grow into another 408.

**Test.** `ProxyAnswersTest.aConfirmedPartIsFollowedByNoPause` and `partsGrowAgainAfterASpellOf408` failed without the fix. The check's script now ends, with all of its 48,700 clicks confirmed and the feed equal to its record.
