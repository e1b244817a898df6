# Kafka Connect can skip a record that fails in a converter (open)

A5. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** With `errors.tolerance=all`, a record fails in a converter or transform, and its dead letter can't be written. Its offset is committed all the same. The review did not run it.

**Cause.** Connect writes that dead letter itself, and doesn't wait for it. The sink never sees the record.

**Suggested fix,** not tried. Have `SinkSettings` refuse that tolerance beside a transform, or a converter that can fail.

**Test.** `DeadLettersTest.aTransformIsRefusedWhereItsFailureCouldSkipARecord` demands that refusal. It does not show the loss.
