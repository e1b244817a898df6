# The manual's way to add a currency in Kafka rejected every click, or hid another currency

**Found by** the independent check of the console, scores and currencies, made by a model. It came with f6576990.

**The promise.** The changelog has senders add `currency` before the upgrade. `kafka.md`: "If your costs are already converted, add `currency`, as Connect's `InsertField` can."

**How it showed.** On a real worker, each connector read four clicks: a plain one, two with another name for a currency, and one with `"currency": "JPY"`. Each set-up ran once.

| the manual's connector, with | result |
|---|---|
| No transform | The plain click is billed, and three are dead letters |
| `InsertField` | The connector is refused, with the two ways out that follow |
| That, and `clickledger.allow.skipped.records=true` | The task runs, and all four are dead letters |
| That, with no tolerance of errors instead | The task fails |
| `InsertField`, skipped records allowed, and `JsonConverter` | All four are billed, the yen as dollars |

**Cause.** The manual's connector has `ByteArrayConverter`, and `InsertField` can't change bytes. In a map it overwrites the field.

**Also,** by reading: the changelog says to send missed clicks again within 14 days. After 24 h that takes `backfill`, which it doesn't name.

**Fix,** in 721f80dd. The manual has the producer add the field, and warns of `InsertField`. The changelog names the backfill.

**Test.** None, since only the manual changed.
