# A retracted rule kept its voids after lost history

**Found by** the independent check of the core in 0.4.1, made by a model. The page of [K123](../lost-history/2027-01-09-k123-done-rule-lost-its-voids.md) had suspected it from the code.

**The promise.** Retracting a rule withdraws all its voids (`docs/fraud.md`). After lost history the manual says "retract again" (`docs/set-aside.md`). The loss itself is beyond the promises.

**How it showed.** Four nodes had three replicas. A rule voided 400 clicks, and was retracted while one node was away. Two disks were then lost, and the cluster went on without them.
One click shard lost its withdrawals, and the control shard lost nothing. `set-aside resend` had nothing to send, and retracting again answered 200 and did nothing.
The day was sealed with 302 of the 400 clicks, while the rule said `retracted` and `status` was healthy. That happened in both runs. The control, with no node away, billed all 400.

**The cause.** `DoneRules.hasEndedWithVoids` took only rules that are `done`. `RuleRunner.retract` ended with the marks of the last pass that voided, which lie before the withdrawals.
And `RuleTable.retract` returns a rule that is retracted as it is.

**The fix.** Each step of a retraction logs marks that follow its withdrawals, and checks those of the step before. `DoneRules` watches retracted rules too. If the marks are gone, the retraction starts over from the beginning of the logs, one rule at a time.
A step now goes on only from what is logged, so the runner's own copy of its progress is gone. No format changes.

**The cost.** Two more small requests to each click shard for each step. While one shard refuses, the others get that step's withdrawals again, which they don't store twice.

**What is left.** A rule that 0.4.0 retracted has marks from before its withdrawals, so only a loss that reaches those is noticed.

**The test** is `RuleAfterForkTest.aRuleThatIsRetractedWithdrawsItsVoidsAgain`.
