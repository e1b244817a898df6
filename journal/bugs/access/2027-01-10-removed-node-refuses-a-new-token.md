# A node that was just removed answered a new token with 401

**Found by** [the check of every promise](../../measurements/check-of-every-promise-and-passed-marks.md), once, and repeated by the independent check of the last leads. Both were made by a model.

**The promise.** A new or revoked token holds on every node but the `unreached_nodes`, and [no node ever answers a new token with 401](../../../docs/security.md).

**How it showed.** Node 4 of four was removed while tokens were made on the others.

| node 4 | its answers to new tokens |
|---|---|
| Had no fault, on a very busy machine | 19 times 401 within 2.3 s, and then 503. Another run had no 401 |
| Was paused while it was removed | 8 of 8 were 401, and in another run 2 of 8. In a third the token was made so early that node 4 was listed as unreached, and all were 503 |
| Was paused and not removed | All 200. It was listed as unreached |
| Was cut off while it was removed | All 503. But it honoured a token that had been revoked |

Wherever it answered 401 or honoured the revoked token, `unreached_nodes` did not name it.

**What it costs.** Nothing confirmed is lost. A sender gives up on 401, so one that still has the removed node's address can drop a batch.

**Cause.** `TokenRoutes.tellAllNodes` goes by the roster. A node that has left it serves until it hears of that, and for 10 s after its last poll called an unknown token wrong.
By the code, the same held for a replaced machine, and for an added node that the teller had yet to hear of.

**Fix.** A 401 no longer rests on who was told. A request whose token has the right form and is unknown waits for a read of the control shard that begins after it came (`TokenCache.check`).
If that read fails, as it does on a removed machine, or brings the token, the answer is 503. The body is dropped meanwhile, as for a signed token.

Asking was [once rejected](2027-01-07-new-token-called-wrong.md) because strangers could load the control shard. So all such requests of 50 ms share one read (`SharedRead`), which makes at most 20 a second from a node.
A creation still waits 10 s for an unreached node, which may run 0.4.0. A removed machine that runs 0.4.0 keeps the bug.

**What lost.** Counting a node as unreached for 10 s after it has left the roster. A teller that has just started doesn't know when that was, and a leader that is late with the roster renews the 10 s.

**Cost.** A false token's 401 takes about 50 ms, and is 503 at once when the control shard loses its leader, not after 10 s. On the click path, each request hashes its token once more. That was not timed.

**Tests.** `TokenRoutesTest.aNodeThatNobodyTellsOfANewTokenAsksBeforeItCallsItWrong` failed without the fix. `TokenCacheTest.unknownTokensShareAReadThatBeginsAfterTheyCame` holds the order and the bound.
On four real nodes, the paused and removed one answered 8 of 8 requests with 401, in two runs. With the fix all were 503, and a false token still got 401.

## The revoked token

A machine that is paused or cut off can't know of its removal. It could be sure only by asking before each request, which would stop all clicks whenever the control shard has no leader.
So it honours tokens as any unreached node does, and the others refuse whatever it passes on. The fault was that the answer didn't name it.

**Fix.** Each node notes the machines that leave its roster (`FormerMachines`). A revocation lists them for the hour in which a node that is cut off honours tokens.
It can't call them, so it also lists one that has heard or is switched off, and a replaced node whose new machine has answered.

**Tests.** `TokenRoutesTest.aRevocationNamesANodeThatWasJustRemoved` failed without the fix, and `TokenCacheTest.aRemovedOrReplacedMachineIsNamedForAsLongAsItMayHonourTokens` covers the rest.
On the real nodes, `unreached_nodes` was empty before and named node 4 after. A replacement was not run there.

**Still open.** The note is in memory, so a node that has started since doesn't name the machine. To mend that for added nodes too, the roster would need the time of each removal, which changes its format.
`TokenCacheTest.aRemovedMachineIsNamedAfterARestartToo` is expected to fail.
