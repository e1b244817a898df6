# A node that was cut off honoured a revoked token for an hour (still so for sending clicks)

A34. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Two nodes with one replica of each shard. A fraud token was revoked while node 2 was paused, and node 1, which held the control shard, was then killed. Over a minute later
the token still voided clicks in node 2's shard. It takes fewer replicas than nodes, since otherwise no shard has a majority on that side of the cut.

**Cause.** `TokenCache.identify` had [one limit](2027-01-07-cut-off-node-honours-tokens.md) for all routes, which was chosen for clicks.

**Fix.** The limit is a minute. A route's `Purpose` makes the exceptions: diagnosis has none, as before, and what clicks need keeps the hour. That is `/v1/clicks`, `/v1/routes`, `/v1/whoami`,
and the two routes of `clickledger clock`, without which clicks can stay refused after a long stop. In the same trial the void now got 503 after the minute, while clicks were accepted and the status answered.

**What has no fix.** The node gets the same bytes, none, whether the control shard's nodes are dead or have revoked a token behind a cut. So it must either stop clicks that it could confirm, or take them from a revoked token.
Such clicks can be voided, and refused ones are lost once their senders give up.

**What lost.** A minute for everything, as the review suggested: its reason, that such a node stores nothing, is false with fewer replicas than nodes. Keeping the hour by the role `ingest`:
operators' tokens send clicks too, and backfills have no need of it.

**Cost.** A minute after most of the control shard's nodes have died, other shards' reads and voids get 503. They used to go on for an hour.

**Tests.** `TokenCacheTest.aNodeThatIsCutOffForAMinuteHonoursTokensOnlyForClicksAndToSayWhy`, and `CutOffRoutesTest`. The tests of the hour, and the simulation's `TokenUsers`, now ask as a sender of clicks does.

`aTokenThatIsRevokedBehindACutSendsNoClicksAfterAMinute` is expected to fail. It has the input of the first test and demands the opposite, so both can pass only once something tells a cut from dead nodes.
