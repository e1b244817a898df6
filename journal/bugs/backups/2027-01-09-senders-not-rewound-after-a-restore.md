# After a restore, the manual left the gap's clicks in Kafka

**Found by** the independent check of users' tools, made by a model, from reading.

**How it showed.** The manual said to have the senders repeat the gap. The Kafka sink has committed those records and a shipper has passed those lines, so neither does, and no page said how to make them.

**Fix.** `kafka.md` and `shippers.md` have the steps, and `backup.md` points to them.

**A wrong first guess.** Rewinding to the gap's own time is not enough. Kafka goes by a record's timestamp, and the gap by when it was confirmed, so what the sink read late is missed.

**Trial.** One run, with Kafka 4.4, a backup and a restore. One of the gap's two records had been read an hour late.

| step | the gap's clicks that counted |
|---|---|
| Resuming the connector | Neither |
| Rewinding it to the gap's time | The timely one |
| Rewinding it 24 h further | Both, and the click from before the snapshot still once |
| `import` of a log with a line from before the snapshot and one from the gap | Each once |

No shipper and no connector for verdicts took part. There is no test, since no code changed.
