# A rule whose searches hung held up the other rules

**Found by** the independent check of the fixes for rules, made by a model. [The turns of searches](2027-01-08-searches-outgrew-the-heap.md) brought it.

**How it showed.** While one node's cold disk hung, a rule over a cold day delayed a watching rule by 8 s and a preview by 10 s. No figure was wrong.

**Cause.** One caller could have all turns, each for the 10 s of its retries.

**Fix.** A caller has one turn fewer than there are. So with a heap under 768m a rule searches one shard at a time. Two rules that both hang can still delay the others.

**Test.** `RuleMemoryTest.aRuleWhoseSearchesHangLeavesATurnForOthers` failed without the fix. The check's script passes. `soDoTwoSuchRules` is expected to fail.
