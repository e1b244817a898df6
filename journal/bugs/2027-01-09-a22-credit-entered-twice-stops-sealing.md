# A credit that the leader enters twice stops all sealing (open)

A22. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It takes a leader that computes wrongly. The recount refuses the day, and only a restore helps.

**Cause.** `CreditRecount.add` throws at the second entry, and nothing corrects it.

**Suggested fix,** not tried. Have the sealer reverse the second entry.

**Test.** `CreditLedgerTest` shows the stop. No test demands the mend.
