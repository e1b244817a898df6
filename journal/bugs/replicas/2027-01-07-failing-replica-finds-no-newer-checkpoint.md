# A replica that kept failing never found a newer checkpoint

**Found by** `WrongLedgerTest.aLeaderThatAloneCannotWriteItsStatementHoldsUpNoSeal`, once new messages had moved its schedule.

**How it showed.** One replica can't write a statement. It restarted every 4 s for good, and never copied another's state. The seal was not held up.

**Cause.** It copies only a checkpoint that is newer than its own. It asked the leader for one and started at once, so it took that same checkpoint itself before it failed again.

**Fix.** It also asks when it fails, so the others take the checkpoint during its pause.

**Test.** The same one, unchanged.
