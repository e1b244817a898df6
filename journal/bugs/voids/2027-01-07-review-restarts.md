# A passing refusal restarted a rule's review

**Found by** a reading of the code, made by a model, and shown by the new test: while a shard refused every other request for voids, a review of three steps never ended.

**Cause.** A review moved on while it read, before its voids were stored. So after any failure it had to be thrown away, with its counts.

**Fix.** A step changes nothing, and the review moves past it once its verdicts are stored or logged. Only a refusal that says that its clicks have changed or expired restarts it.

**Test.** `RuleLifeTest.aReviewGoesOnAfterRefusalsAndCountsEachClickOnce`.
