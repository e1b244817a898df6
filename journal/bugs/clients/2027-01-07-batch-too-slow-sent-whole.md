# A batch that got a 408 was sent again whole

**Found by** the independent check of the clients, made by a model, by reading.

**How it showed.** On a link too slow for one batch, each try would end in 408 until the time was up, and nothing would be stored.

**Cause.** `Delivery` split a batch only after a 413.

**Fix.** A 408 halves it in the same way. Each batch learns this anew, so smaller batches are still faster on such a link.

**Test.** `ProxyAnswersTest.aBatchThatIsTooLargeForAProxyOrALinkGoesInPartsAndInOrder`, which never ended with 408.
