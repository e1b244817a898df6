# The Kafka sink commits voids that came too late to work (open)

K131. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it shows.** 100 voids with no `event_time` reached the cluster 25 h after their clicks. All the clicks were billed, the offsets were committed, and there was no dead letter.
A later seal counted them as unmatched, but far too few for `VerdictsUnmatched` to fire.

**Cause.** A void with no time looks only 24 h back. `ClickLedgerSinkTask` treats the answer `pending` as a success, however old the record is.

**Suggested fix.** Make a dead letter of an old void with no time that is answered `pending`. Have the manual ask for `event_time` in topics of verdicts. It has not been tried.

**Test.** `DeadLettersTest.aVoidWithNoTimeThatLaggedByOverADayAndFindsNoClickIsADeadLetter`, against a stub of a node.
