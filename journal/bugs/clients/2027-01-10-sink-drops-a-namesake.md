# The Kafka sink drops a verdict's field whose name its envelope has too

**Found by** [the independent check of commands and connectors](../../measurements/check-of-commands-and-connectors.md), made by a model.

**The promise.** `kafka.md`: a verdict's other fields are sent along, as are those beside a nested field that is mapped, so that the cluster can refuse it.

**How it showed.** A connector took its fields from under `/data`. This record voided its click, with no dead letter, in two runs of two on a real broker, worker and node:

```json
{"status": "ok", "data": {"verdict_id": "v", "click_id": "c0", "action": "void", "status": "retracted"}}
```

So did a `type` of `retraction` and a `retracted` of `true`, each behind a harmless namesake. With the outer fields renamed, all three were dead letters.

**Cause.** `FieldMapping.addOtherFields` moves nested fields to the top level, and passes over a name that is there already.

**Fix.** The second is sent under a name that the cluster judges alike, such as `status_`. Only the namesake of a mapped field or of `note` is still left out.

**Test.** `FieldMappingTest.anEnvelopesFieldHidesNoNamesake` failed without the fix. On a real broker, worker and node, the three records voided their clicks before, and were dead letters after. A sound one was taken both times.
