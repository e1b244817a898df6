# The Kafka sink lets a vague spelling replace a currency's code

**Found by** [the independent check of the fixes to tokens and input](../../measurements/check-of-token-and-input-fixes.md), made by a model. It came with a2a59eb0.

**The promise.** A cost is rejected if a field such as `ccy` has another currency's code.

**How it showed.** A connector took `cost_micros` from `/price/micros`. A click with these fields was billed as 5 USD, in two runs of two on a real broker, worker and node:

```json
{"ccy": "GBP", "price": {"micros": 5000000, "ccy": "£"}}
```

So was `JPY` with `yen`, `392` or `n/a`. All four were dead letters on 8a872738, and also with the inner field renamed.

**Cause.** `FieldMapping.addCurrencies` copies from the record and then from the cost's parent, and the second overwrites the first. Only a code could do that before. Now any short text does.

**Fix.** The second is sent under a free name, such as `ccy_`, as a verdict's fields are. So a click whose two currencies differ is now rejected, even if the one beside its cost is the cluster's.

**Test.** `FieldMappingTest.aCurrencyUnderAnotherNameIsSentForTheClusterToJudge` fails without it. On a real broker, worker and node all four records are now dead letters, as in the control.
