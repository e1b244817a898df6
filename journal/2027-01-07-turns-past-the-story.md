# A click's 201st turn has no causes (W13, open)

**Found by** a reading of the manual, made by a model, and shown by the test on real nodes.

**How it shows.** A click is voided and reinstated 201 times. Each turn has its entry, and the bill is right. But the last entry is not `complete`, which otherwise means a miscount.

**Cause.** Causes follow from the id's history, which tells 200 verdicts at most, since it is read and written whole for each.

**Why it stays.** No fix was tried. The causes would have to come from a replay of the id's archived verdicts.

**Test.** `NettedVerdictsTest.aTurnPastThoseThatItsStoryTellsIsExplained` is expected to fail.
