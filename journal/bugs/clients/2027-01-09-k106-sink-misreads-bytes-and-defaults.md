# The Kafka sink stored a binary id in base64, and billed a null cost (K106)

**Found by** the independent checks of outside programs (the id) and of earlier leads (the cost).

**How it showed.** The id `c-4411`, of Connect's type `BYTES`, was stored as `Yy00NDEx`, so the same click over HTTP was billed again. A null cost was invoiced at its schema's default of 990,000 micros.

**Cause.** The sink leaves values to the cluster's judgement, but these had changed before the cluster saw them. Jackson writes bytes in base64, and Kafka's `JsonConverter` replaces a null unless told not to.

**Fix.** `FieldMapping` rejects a taken field that is binary, by name. It also rejects one that equals its schema's default, unless the connector's settings say that its converter and transforms keep nulls.

| option for the null | why it lost |
|---|---|
| Refuse a connector that has `JsonConverter` without `replace.null.with.default=false` | The sink can't see a converter that the worker supplies. It misses other converters and transforms, and stops connectors whose schemas have no defaults. |
| Reject every schema with a default | A value that differs from the default was no null. |

Neither was built. No converter but Kafka's own was run; the name `ignore.default.for.nullables` is from published code and configurations.

**Found on the way.** A read-only buffer in any field ended the task, since Jackson can't put one into a tree. The new test showed it, and the sink now copies the bytes.

**Cost.** Until the setting is made, a click whose true cost is the default is a dead letter. An id that was stored in base64 stays so.

**Tests.** `FieldMappingTest.aBinaryIdIsRejectedByName`, and `ClickLedgerSinkTaskTest.aDefaultCostIsBilledOnlyIfItCannotHaveBeenANull`.
