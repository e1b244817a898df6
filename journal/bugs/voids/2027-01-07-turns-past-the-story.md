# A click's 201st turn had no causes (W13)

**Found by** a reading of the manual, made by a model, and shown by the test on real nodes.

**How it showed.** A click was voided and reinstated 201 times. Each turn had its entry, and the bill was right. But the last entry had no causes and was not `complete`, which otherwise means a miscount.

**Cause.** Causes followed from the id's history, which tells 200 verdicts at most, since it is read and written whole for each.

**Fix.** Past those verdicts, [a change's turn](2027-01-07-netted-verdicts.md) is its position, and each turn has a publish. So the entry itself names the row that caused it. The explanation reads that row, and finds the id's click
in the entry's window. Nothing new is stored.

I first meant to replay the id's archived verdicts. They have no index by id, so one explanation could have read 62 days of them.

A click's own list showed a reinstatement when a told void was withdrawn while an untold one stood. It now ends before such a withdrawal.

**Left.** For these entries `complete` checks the row and its click, but takes the ledger's word that the click turned there. A void that waited is shown without its verdict. Entries of format version 1 have no
turns. A story and a click's own list still end at 200 verdicts.

**Tests.** In `NettedVerdictsTest`: `aTurnPastThoseThatItsStoryTellsIsExplained`, `soIsAnUntoldVoidThatWaitedForItsClick` and `aClicksOwnListInventsNoReinstatement`.
