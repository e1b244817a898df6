# On a slow path, the Kafka sink started a batch over for ever

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** `kafka.md`: a task "tries until the records are confirmed". `client.md`: only the unconfirmed items of a batch are sent again.

**How it showed.** A connector with the manual's `max.poll.records` read a backlog of 10,000 clicks through an nginx that took one body of 16 KiB a second.
After 110 s, 4,680 clicks counted, which is 30 s of work, and the first had been stored four times, in both of two runs. With 32 KiB, it stood at 9,360 after 150 s.
With a `clickledger.timeout.ms` of four minutes, the backlog drained both times.

It takes a path that carries under about 330 records a second for a task. By the code, a slow link does the same, and so a sink that keeps up with
small polls can stall for good after one outage. The clicks behind it then age towards `too_old`. Nothing counted twice.

**Cause.** After a 413 or 408, `Delivery` sends a batch in parts, from its first item on, and ends at the write timeout even while parts are being confirmed.
`ClickLedgerSinkTask.send` throws `RetriableException` at the first unconfirmed record, and forgets the other outcomes. Connect puts the same records again, and `settle` sends them all.

**Fix.** The sink now remembers which records are settled, and sends only the others. It came with [the fix for a lagging clock](../time/2027-01-09-k111-sink-and-the-lagging-clock.md), which had the same cause.
The archive also no longer gets a copy of each confirmed click every 30 s while one shard is away.

**Test.** `ClickLedgerSinkTaskTest.anUnconfirmedRecordHoldsBackItsOffsetAndIsAllThatIsSentAgain`. With the fix, the check's script drained the backlog through nginx in its one run.
