# K96: Sending a backlog again stopped all click shards if voids waited on its ids

**Found by** the independent check of billing, on 0.4.0.

**How it showed.** Voids with no time waited on 10,000 week-old clicks. When those clicks were backfilled, the shards lost their leaders, and live senders went unconfirmed for 45 s at a stretch.

**Cause.** Each row swept the week's 1,000 segments by itself, while the entry was applied.

**Fix.** A request's ids share one sweep, which the leader makes in steps off the loop while later requests pass. See [the decision](../../decisions/bounded-backfill.md).
In the script the backfill now ends in about 6 s, and all 30 live requests beside it were confirmed within a second.

**Tests.** `BackfillWorkTest.theIdsOfABacklogShareOneSearch` in both formats, and `clicksPassARowThatWaitsForItsSearchAndItsRepeatTakesTheResult`.
