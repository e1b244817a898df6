# One mark that could not be read kept other rules from getting their voids back

**Found by** the independent check of the core, made by a model, as a lead. A test confirmed it.

**How it showed.** A shard lost the voids of a rule that was done, and an earlier rule's mark lay in a file that could not be read. The voids were never stored again, so those clicks stayed billed.

**Cause.** `DoneRules` compares rules in turn, always in one order, and a failure ends the round. It had the same mistake once more: if the ends of the logs that it had last watched could not be read, it never took new ones.

**Fix.** A rule whose comparison has failed goes last. Ends that can't be read count as lost, so all rules are compared again.

To go on within the round would be quicker, but with a shard down each of 100 rules would wait for its timeout.

**Test.** `RuleAfterForkTest.soItDoesThoughAnotherMarkCannotBeRead`, whose two cases failed without the fix. It was not shown on real nodes.
