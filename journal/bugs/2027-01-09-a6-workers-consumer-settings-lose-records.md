# A Kafka worker's own consumer settings can lose records (open)

A6. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** A worker has `consumer.enable.auto.commit` on, or an `auto.offset.reset` that skips records. The connector starts, and unconfirmed records can be passed over. The review did not run it.

**Cause.** `SinkSettings.validateConsumer` sees only the connector's overrides.

**Suggested fix,** not tried. Require safe overrides of both, as it does for `read_committed`.

**Test.** `DeadLettersTest.aConnectorIsRefusedIfItsWorkerMayCommitOrSkipRecords` demands that refusal. It does not show the loss.
