# The check of the console, scores and currencies

A model that had not written them tried ffa8f4ca, 9b72347e and f6576990 on real nodes, with Chromium, a Kafka worker and syslog-ng. It began at 1df96aab, and ended at d7117ff8. The machine was busy, so no time is reported.

It found that [a score outweighed a vendor's own acquittal](../bugs/replicas/2027-01-10-score-overrides-an-acquittal.md), that [a product's currency rejected its click](../bugs/replicas/2027-01-10-products-currency-rejects-a-click.md),
and that [the advice for Kafka failed](../bugs/replicas/2027-01-10-insert-field-advice-fails.md). 721f80dd fixes them, and both scripts passed on it.

## What held

| what ran | result |
|---|---|
| 52 random walks of 14 steps in three tabs. A proxy lost answers or held requests back, amid open confirmations, refused entries, reloads and *Understood*. The user repeated an amount until a page called it stored | No amount was stored twice, or called stored falsely. In 51 walks all were stored. In one the script gave up after six tries, each truly answered "not entered", since three tabs each remembered two used ids |
| An upgrade from 0.4.0 under two tabs with unanswered credits | 0.4.0 leaves no id in storage. The old page's repeat counted once. After a reload, the confirmation named the stored entry |
| A refusal before or after an unanswered entry, and one amount for two ads | Each counted once |
| 29 sets of currency fields by the API and `import`, and 35 sets of notes on voids | The first two finds, and the leads below |
| The Java client on three nodes, in two runs with 14 kills, stops and pauses of one to three nodes. It sent second attempts at another cost, voids, retractions, credits and clicks that were too old | Every future completed. All 413 ads had the expected clicks, voids and cost, over 390,515 billed clicks. There were 2,739 credits, as many as were sent, and no watermark went back |
| syslog-ng across a restore, by the manual but over plain HTTP to one node, with a cut or binary line after every 37th. The second run's file began with a cut line | All 3,765 and 6,080 clicks were billed once, at their costs |

## Changed tests

These were read, and not run.

| commit | as strict as before? |
|---|---|
| ffa8f4ca | Stricter: it adds two cases. Neither tests that a refusal keeps an earlier entry's notice, which held here |
| 9b72347e | It adds cases, and deletes three scripts. The console's has a stricter successor, which forces the harmful order. The other two have unit tests, which don't send a file to a node |
| f6576990 | Stricter: a known issue's test became seven cases that also check the reason, with others for sound clicks and layouts |
| 721f80dd | It only adds cases |

## Leads

Seen once:

- If one tab's refusal arrives after another tab has sent an entry with the same id, a reload doesn't say that this entry got no answer. Its repeat counted once.
- A stored id in the form from before ffa8f4ca, which no release wrote, fails every entry for its advertiser with a JavaScript error. It was put there by hand.
- `"Currency": "USD", "ccy": "EUR"` is rejected by the API and taken by `import`. A CSV file with `Currency` can't be given a `currency` column too: `import` asks to rename one.
- `"cur": "XXX"`, the code for no currency, rejects a click, as do `all` and `top` there. `bid_currency`, `currency_id`, `RMB` and `978` are ignored.
- Before 721f80dd, which doesn't touch them, sound voids were refused aloud for a zero beside `97%`, `850` or `.97`, and for `retracted` as `-1` or `01.01.1970`.

Not tried: a restore of over 24 h under a shipper, the Java client over TLS or across cut links, and other browsers.
