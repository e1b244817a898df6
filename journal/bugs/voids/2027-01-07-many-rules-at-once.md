# 32 rules that applied at once ended a small node

**Found by** the independent check of the core, made by a model.

**How it showed.** 32 rules with no limit, over 640,000 clicks with long ids, ran a node of 512m out of memory in 4 of 5 runs.

**Cause,** likely, as the failing allocation was not traced. Each rule took 10,000 clicks a step. Their voids are logged before they are sent, so they were in the control
shard's state, and each checkpoint of it took up to 41 MiB, several times over.

**Fix.** The rules that are busy share 20,000 rows a step, for voids and for retractions. One or two rules go as fast as before.

**Left.** A rule that only watches isn't counted as busy until it has found something, so many that are flooded at the same moment each take one full step.

**Test.** `RuleLifeTest.rulesThatApplyAtOnceShareTheSizeOfAStep`.
