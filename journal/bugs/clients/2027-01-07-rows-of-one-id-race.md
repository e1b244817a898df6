# The rows of one id raced each other (K16)

**Found by** the independent check of the clients, made by a model. `import` billed up to 415 of 500 ids to the advertiser of their *second* row, with
exit 0. In `void`, a `retract` row overtook the `void` row above it, and the click stayed void. No fault was needed.

**Cause.** The Java client sends each batch as soon as it is full, to the next node, and retries each by itself. Nothing tied two batches together,
though the first copy of a click wins and `retract_if_found` needs its void to be there.

**Fix.** In `Batcher`, so that any Java sender has it: the items of one click id are in one batch at a time. Later ones wait for that batch's final
outcome, retries included, and then leave together. If the earlier item was given up, they come back as `RETRY`, unsent.

| option | why not |
|---|---|
| One batch at a time | A file would go at one batch a round trip. |
| A batch waits for earlier batches that share an id | With a few percent of retries every batch shares one, so a dead shard would hold up the other shards' clicks. |
| One *item* of an id at a time | A stuck sender's million copies of one id would take a million round trips. |
| Only in the commands | A row can be submitted just after its predecessor was given up, and before the command has seen that. |

The last race is why there is `strictOrder`, which the commands set: the client remembers the ids that it gave up. It can't be the default, since an
ordinary sender submits such an item again.

**The same mistake elsewhere.** While cluster time lags, a leader answered `retry` to an id's first copy (ahead of that time) and accepted a second
copy with an earlier time from the same request. Later copies now wait with the first (`EarlyWrites`). See also [large requests](../voids/2027-01-07-large-request-order.md).

**My mistakes.** I let an id's last item in a batch decide whether the id was given up. The independent check of this fix, made by a model, showed that the gateway
rejects an invalid copy by itself, after a first copy that got `retry`. Any unconfirmed copy counts now. And I didn't run the simulation, whose check took a copy
that waits behind an early one for a wrong answer. It now demands that such a copy waits.

**Left.** [A repeat can withdraw its own void](../voids/2027-01-07-repeat-retracts-its-own-void.md).

**Cost.** A map entry for each submitted item that is under way. A repeated id waits for one more round trip. `send(Batch)` is unchanged.

**Tests.** `ItemOrderTest`, whose stub refuses the earlier item until a later one has passed, and `ClickLeaderTest.aLaterCopyOfAnIdDoesNotOvertakeOneThatMustBeSentAgain`.
