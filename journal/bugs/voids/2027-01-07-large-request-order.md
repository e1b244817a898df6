# A large request's verdicts were judged out of order (K17)

**Found by** the independent check under stress, made by a model. One request of 9.6 MB had a void, 9,000 others with long reasons, and `retract_if_found`
for the first. The retraction got `no_void`, and the click stayed void.

**Cause.** A shard takes messages of at most 8 MiB, so the gateway cuts a request's verdicts into parts. It sent them all at once, and the leader screened
each against the applied state. Also, the first part could fail while the second was stored, so a retry reversed them.

**Fix.** A further part leaves only once the one before is stored (`ShardQueue.sendAfter`). If that fails, the further ones are `retry` and were never
sent. All share the request's 4 s, so the answer still comes within 5 s.

Cutting by click id, so that parts are independent, was the first idea. It fails for one id with thousands of long verdicts, which is legal.

**Cost.** The parts of such a request (over about 2,200 verdicts with full reasons for one shard) go in turn. Clicks are never cut.

**Test.** `GatewayTest.eachMessageOfALongRequestWaitsForTheOneBeforeAndFailsWithIt`.
