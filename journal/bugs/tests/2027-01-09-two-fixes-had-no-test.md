# Two fixes of 0.4.0 had no test

**Found by** the independent review of what 0.4.0 admits, made by a model. Seeds had found both bugs, and seeds take a new course with most commits.

| fix | the bug | test |
|---|---|---|
| af0ff0e5, `ReplacedArchive` | A dropped history kept the record of a segment whose files it did not keep, since the next checkpoint had them. Such a record can't be read | `ReplacedArchiveTest`. Two of its three cases fail on the class from before the fix. The third guards a segment that the next checkpoint has in part |
| 81d54fb2, `HeldCheckpoints` | [A checkpoint was stored with a statement that nobody had confirmed](../replicas/2027-01-09-unconfirmed-statement-was-copied.md) | `UnconfirmedValueTest.aCheckpointIsNotStoredWithAStatementThatOnlyItsReplicaHasWritten`. It holds back only the followers' statements, so they still confirm the state. It fails with the condition taken out |

af0ff0e5 also made `LocalNode` wait for a killed process's locks. That part has no test that forces it.
