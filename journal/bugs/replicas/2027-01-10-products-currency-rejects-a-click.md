# A sound click was rejected for the currency of its product's price

**Found by** the independent check of the console, scores and currencies, made by a model. It came with f6576990, which rejects a click whose cost's currency has another name.

**The promise.** `api.md`: unknown fields are ignored, unless one names the cost's currency. Every click is billed exactly once.

**How it showed.** A click on a shopping ad costs dollars, and carries its product's `"price": 19.99, "priceCurrency": "EUR"`. The API and `import` reject it, and the Kafka sink makes it a dead letter.
The API and `import` also reject `"amount": 80, "amount_currency": "EUR"`, and the first pair beside `"cost_currency": "USD"`. 0.4.0's API bills all three.

A log shipper gets 200 and goes on. `ClicksRejected` fires only above 1% of all attempts. The changelog's step speaks of converted costs, so this sender has no reason to take it.

**Cause.** `StrayValue.COSTS_CURRENCY` takes the prefixes `price` and `amount` for the cost's, also where the click has a `price` or `amount` of its own.

**Fix,** in 721f80dd. Both prefixes are dropped. So a cost whose only currency is under `price_currency` is billed in the cluster's, as in 0.4.0. That has no `@KnownIssue` test, since such a click looks like the sound one. A credit with such a field is still refused, by its name.

**Tests.** Two cases of `StrayValueTest.aClicksOtherFieldsPass`. The check's script lost 3 of 3 clicks, and none with a price in USD or on 0.4.0. It passed with the fix, and is deleted.
