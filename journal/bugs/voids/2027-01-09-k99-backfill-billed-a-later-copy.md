# K99: a large backfill billed an id's later copy

The independent check of the clients found it in 0.4.0. A `POST /v1/backfill` had 60,000 rows, whose last 1,000 repeated earlier ids for another advertiser.
Up to all 1,000 were billed to that advertiser, and the day sealed so. The preview counted both copies.

## Cause

`ParsedBatch` cuts a shard's rows into parts of 10,000. Three routes each had their own code to send them. Two sent a shard's parts in turn, and `BackfillGateway` started all at once.
`PreviewBackfill` saw repeats only within a part.

## Fix

`PartSender` sends the parts of clicks, verdicts, backfills and credits. The gateway carries a preview's valid rows from part to part, through the function that the shard uses within one.

Reading the three copies showed the same mistake on `POST /v1/clicks`. A part counted as stored although single items of it were answered `retry`, as early ones are while the cluster time lags.
A later copy in the next part then won. A further part now leaves only once every item of the one before has its final answer.

It costs a large backfill time, since a shard's parts no longer overlap, and they share one limit of 12 s. That was not measured.

## Test

`LargeRequestsTest` refuses a first part, or one item of it, on both routes, and compares a preview across parts with sending.
