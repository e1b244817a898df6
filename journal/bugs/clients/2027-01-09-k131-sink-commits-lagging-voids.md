# The Kafka sink committed voids that came too late to work

K131. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it showed.** 100 voids with no `event_time` reached the cluster 25 h after their clicks. All the clicks were billed, the offsets were committed, and there was no dead letter.
A later seal counted them as unmatched, but far too few for `VerdictsUnmatched` to fire.

**Cause.** A void with no time looks only 24 h back. `ClickLedgerSinkTask` took the answer `pending` for a success, however old the record was.

**Fix.** A void with no time that finds no click is rejected as `unmatched` if its record is over 10 minutes old, or has no timestamp. That goes for the answer to a repeat too, `duplicate` with `unmatched`,
or a crash would hide it. Every other verdict that finds nothing is logged.

| option, none of them built | why it lost |
|---|---|
| Only records over 24 h old | Any lag can lose a void: one that is written 23 h after its click needs only an hour more |
| Every such void, however fresh | A void that overtakes its click is usual, and would stop a task that has no dead-letter topic |
| Send the record's timestamp as the `event_time` | The same void, written twice, would conflict with itself, and a producer may give any timestamp |

**Cost.** After an outage, voids that overtake a backlog of clicks become dead letters, though they then work. A void that is written in the last 10 minutes of its click's 24 h can still miss with only a line in the log.

**Test.** `ClickLedgerSinkTaskTest.aLateVoidWithNoTimeThatFindsNoClickIsADeadLetter`. The check's script passes on a real broker, with and without its control, once its connector has [the newly required settings](2027-01-09-a6-workers-consumer-settings-lose-records.md).
