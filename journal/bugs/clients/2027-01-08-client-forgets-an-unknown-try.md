# The client reported a click as rejected that an earlier try then counted

**Found by** the independent check of [the router's fix](../replicas/2027-01-07-rejected-click-is-counted.md), made by a model.

**How it showed.** A node's connections to a click leader went silent. `import` reported a click that was 5 min 3 s ahead as bad, and 4 s later it was counted.

**Cause.** The node answered `retry` with `unknown`. The client's repeat was a new call, and got `in_future` while the first try was still held. The client passed on only that last answer.
The manual's Python sender did the same.

**Fix.** The client notes each item of which a try may be stored: one answered `unknown`, a 5xx that is not a node's `unavailable` or `overloaded`, or a request that may have left and got no answer. If such an item ends as
`too_old`, `in_future`, `ambiguous` or `too_many_waiting`, it comes back at once as `RETRY` with `unknown` and that reason, and `import` counts it as unconfirmed. These are the router's four:
`invalid` and `conflict` are the same for every try, and `no_void` and `void_came_later` rest on a logged miss. The Python sender marks such a result with `may_count`.

| option | why not |
|---|---|
| Go on sending it | A click that is dated years ahead would hold its batch until the timeout, and no answer would tell more |
| The leader drops a try that comes past its deadline | It needs clocks that agree and a new field, and a first try that was stored in time still precedes a `too_old` |

**Cost.** Around a fault, a row that is plainly out of time may be unconfirmed, and is bad only on the next run. With `strictOrder`, later items with its id are held back.

**Tests.** `ClickLedgerClientTest.aRejectionThatAnEarlierTryMayUndoEndsAsUnconfirmed` and `ExamplesBehindAProxyTest.pythonTellsThatAClickWhichWasRejectedAfterALostAnswerMayCount`, which failed before.
On three real nodes, `import` reported the click as unconfirmed in three trials of three.
