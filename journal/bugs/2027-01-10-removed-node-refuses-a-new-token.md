# A node that was just removed answers a new token with 401 (open)

**Found by** [the check of every promise](../measurements/check-of-every-promise-and-passed-marks.md), once, and repeated by the independent check of the last leads. Both were made by a model.

**The promise.** A new or revoked token holds on every node but the `unreached_nodes`, and [no node ever answers a new token with 401](../../docs/security.md).

**How it showed.** Node 4 of four was removed while tokens were made on the others.

| node 4 | its answers to new tokens |
|---|---|
| Had no fault, on a very busy machine | 19 times 401 within 2.3 s, and then 503. Another run had no 401 |
| Was paused while it was removed | 8 of 8 were 401, and in another run 2 of 8. In a third the token was made so early that node 4 was listed as unreached, and all were 503 |
| Was paused and not removed | All 200. It was listed as unreached |
| Was cut off while it was removed | All 503. But it honoured a token that had been revoked |

Wherever it answered 401 or honoured the revoked token, `unreached_nodes` did not name it.

**What it costs.** Nothing confirmed is lost. A sender gives up on 401, so one that still has the removed node's address can drop a batch.

**Cause.** `TokenRoutes.tellAllNodes` goes by the roster. A node that has left it serves until it hears of that, and for 10 s after its last poll calls an unknown token wrong.

**A mend, not tried.** Count a node as unreached for 10 s after it has left the roster, so that a creation outlasts its certainty.

**Test.** None is marked as expected to fail. The script is `known-issues/operator/removed_node_refuses_a_new_token.py` in the system tests' resources.
