# A cost beside `currency_code` was billed in the cluster's currency

**Found by** the independent check of users' tools, made by a model. [The fix of that find](2027-01-09-charge-marked-otherwise.md) changed only `import`.

**How it showed.** The API and the Kafka sink took a click with `"currency_code": "EUR"` and billed its cost in USD, while `import` rejected the same line.

**Cause.** `ClickReader` looked at no unknown field, and the sink left them all in Kafka.

**Fix.** All three reject it, unless it has `currency`. That breaks a sender which converts its costs and doesn't say so. [The decision](../decisions/a-clicks-other-currency.md) has the options and the cost.

**The same mistake elsewhere.** An empty `currency` names none, but it excused a credit's other code. That is mended too.

**Tests.** `StrayValueTest.aClickWhoseCostMayBeInAnotherCurrencyIsRefused` and `aSoundClicksLayoutLetsNoOtherCurrencyPass`, and `FieldMappingTest.aCurrencyUnderAnotherNameIsSentForTheClusterToJudge`. All were seen failing without the fix.
On a real node, the API and `import` rejected the same one of five lines, and 0.4.0 none.

**Still open.** Under such a name only a code counts, so `€` and `Euro` pass. To reject any other text there, as under `currency`, would also lose the sound clicks that say `$` or `US Dollar`, and `import` doesn't know the cluster's currency,
so it can't tell which of them is foreign. That was weighed and not built. `StrayValueTest.aClickWhoseOtherCurrencyIsSpeltOutIsRefused` is expected to fail.
