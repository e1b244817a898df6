# The review of finished rules ended each control leader in turn

**Found by** the independent check of the core, made by a model.

**How it showed.** Forty finished rules with a limit, a heap of 1g, and one replica that caught up by a copy. After the next seal two nodes ran out of memory, and
again after each restart.

**Cause.** A mend asks every rule of those days to go over its work again, and all began at once, each with 32 MB of buckets. The limit of four counts only active rules.

**Fix.** Two rules are reviewed at a time.

**Wrong guess.** I thought that [the shared room](2027-01-07-rules-end-every-leader.md) had covered it. It bounds the counters, but each refused review would allocate
its buckets again every second, and rules with no limit hold 10,000 rows a step outside it.

**Test.** `RuleLifeTest.finishedRulesAreReviewedTwoAtATime`.
