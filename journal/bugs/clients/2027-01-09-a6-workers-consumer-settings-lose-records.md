# A Kafka worker's own consumer settings could lose records

A6. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** A worker has `consumer.enable.auto.commit` on, or an `auto.offset.reset` that skips records. The connector starts, and unconfirmed records can be passed over. The review did not run it.

**Cause.** A connector sees only its own overrides, and `SinkSettings.validateConsumer` took their absence for safe.

**Fix.** It requires safe overrides of both, as it did for `read_committed`. A worker's `producer.acks=0` could lose a dead letter in the same way, so with dead letters it requires `producer.override.acks=all`. The losses were not run.

**Cost.** Every connector of 0.4.0 needs these settings, and fails with their names until it has them. The old plugin takes them too, so they can be added first.

**Test.** `ClickLedgerSinkTaskTest.aWrongSettingIsNamedAndTheTokenIsNot`. That class and `RealKafkaTest` now take their connector from the manual.
