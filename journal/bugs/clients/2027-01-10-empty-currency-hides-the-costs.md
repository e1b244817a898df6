# An empty `currency` makes the Kafka sink drop the one beside the cost

**Found by** [the independent check of the fix for rotten objects](../../measurements/check-of-the-rotten-object-fix.md), made by a model. By the code, it is older than 5245c43f.

**The promise.** A click is rejected if the mapping would leave out its `currency`, at the top level or beside the cost.

**How it showed.** A connector took `cost_micros` from `/price/micros`. A click with these fields was billed as 5 USD, in two runs of two on a real broker, worker and node:

```json
{"currency": "", "price": {"micros": 5000000, "currency": "JPY"}}
```

It was a dead letter if the first was null or absent, or if the second was named `ccy`.

**Cause.** `FieldMapping.rename` takes the empty text for a currency, and `addCurrencies` skips that name.

**Fix.** It is no longer skipped, and so is sent as `currency_`. In a scratch build the click was then a dead letter, and sound ones were still taken.

**Test.** `FieldMappingTest.aCurrencyUnderAnotherNameIsSentForTheClusterToJudge` fails without it. The finder wrote the fix, and nobody else has tried to break it.
