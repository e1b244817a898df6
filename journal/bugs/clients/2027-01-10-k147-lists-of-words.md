# K147: lists of words guessed what an unknown field means

**How it showed.** A credit marked `rejected` was paid, a cancelled void voided, and a cost in yen was billed in dollars. A void with `device_id` was refused.

**Cause and fix.** Only the sender knows what its fields mean. The lists are deleted, and [it declares them](../../decisions/never-guess-a-field.md).

**Test.** `UnknownFieldsTest`, `CostCurrencyTest` and `UnknownColumnsTest`.
