# Kafka Connect could skip a record that failed in a converter

A5. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** With `errors.tolerance=all`, a record fails in a converter or transform, and its dead letter can't be written. Its offset is committed all the same. The review did not run it.

**Cause.** Connect writes that dead letter itself, and doesn't wait for it. The sink never sees the record.

**Fix.** `SinkSettings` refuses `errors.tolerance=all` beside a transform, or unless the connector names a converter that can't fail for keys, values and headers. Kafka 4.4's `RetryWithToleranceOperator.execute`
does drop the write's future. The loss itself was not run.

**What remains.** With only that refusal, an Avro topic could never get past one `too_old` click. So `clickledger.allow.skipped.records=true` accepts the risk by name, and such a connector can still lose a record.
Two ways to close that were not built. A gap in the offsets proves nothing, since transactions and compaction leave gaps too. Reading Connect's count of skipped records over JMX would stop the task at every bad record, and rests on the worker's metrics being on.

**Test.** `ClickLedgerSinkTaskTest.aWrongSettingIsNamedAndTheTokenIsNot`, and `RealKafkaTest` on a real worker. What remains has no `@KnownIssue` test: the loss is inside Connect, and has never been run.
