# A rule failed for good if the cluster time leapt during one of its steps

**Found by** the independent check of the fixes, made by a model. Rules that reached 58 days back were applying when the time leapt by five days. They failed, and new clicks that matched stayed billed.

**Cause.** A step reads the time once, and cuts its range by it. After the leap a shard refused the search as too old, and any invalid search ends a rule.

**Fix.** After an invalid search the step reads the shards' times again. If one is over a day past the time that it used, the refusal is a passing one, and the next step cuts the range anew.
The index keeps two days more than a rule searches, so a smaller leap causes no refusal. By reading, this also covers a shard whose time leaps before another's.

**Test.** `RuleLifeTest.aRuleGoesOnThoughTheTimeLeapsDuringAStep` forces the leap, and fails without the fix.
