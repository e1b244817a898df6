# A restored rule kept voids of bursts that its snapshot lacked (W14)

**Found by** reading, and shown by the independent check of the core, made by a model. With 24 shards a restored cluster had 11,702 void clicks, and the rule counted 11,268.

**Cause.** A backup takes the click shards four at a time while rules go on. A burst spans shards, so a later one has voids that rest on clicks which an earlier one lacks. The restored rule did its work again, which
only adds voids.

**Fix.** If a rule with a limit voided clicks during the backup, the snapshot asks it for the review that follows a mend. That withdraws surplus voids and counts afresh. It waits until those minutes can gain no
click, because senders who repeat the gap make the bursts whole again, and a retraction is for good. So the check's script, which compares at once, still sees the difference.

Holding rules back during a backup lost: a new leader would forget the hold, and older nodes don't know it.

**Cost.** The review reads all of the rule's clicks once. Until it has run, the rule's figures are below its voids.

**Test.** `RuleLifeTest.aRestoredRuleWithdrawsTheVoidsOfABurstThatItsSnapshotLacks`.
