# A node that got only heartbeats honoured a revoked token past the minute

**Found by** the independent check of users' tools, made by a model, in trying to break [the minute's limit](2027-01-09-a34-cut-off-node-honours-a-revoked-token.md).

**The promise.** `security.md` and the known issues: on a node that can't learn of a revocation, the token can only send clicks after a minute, and nothing after an hour.

**How it showed.** Two nodes had one replica of each shard. A relay held back all their connections but the heartbeats', which is the simulation's "data lane that is silent". A fraud token was revoked,
and the answer named node 2 as unreached. The token voided clicks there until the trial ended, after 145 s, and again in a second run. With the heartbeats held back too, it got 503 from 70 s on.
By the code there is no limit, also for the hour. It takes fewer replicas than nodes, since otherwise such a node can serve nothing.

**Cause.** `TokenCache.poll` ends the cut whenever `hearsMostOfControl`, which goes by heartbeats on the urgent lane. The tokens are read on the data lane.
Hearing those nodes doesn't show that they have committed nothing new.

**Fix.** Only a reading of the leader's tokens ends a cut. Heartbeats only keep its time from running, while most of the control shard's nodes are heard and none leads. So nodes that come back without a leader no longer revive a token either.

**What lost.** Ending the cut while nobody claims the lead: each election would begin the minute anew. Reading the tokens on the urgent lane: a table of a million would hold up heartbeats and votes. Neither was built.

**Limit.** If the shard loses its leader within the minute, and its replicas can't be read either, the rest of the minute waits for the next leader. To count that time would stop all clicks whenever the control shard is down on nodes that are up.

**From the same commit.** A minute after the control shard died, `set-aside list` and `upgrade status` got 503, where 0.4.0 answered for an hour. Their two routes only show the nodes' own state, and have that hour again.
They are not diagnosis, which a revoked token could ask for without end. Both commands answered 72 s after that shard's only node was killed.

**Tests.** `heartbeatsOfALeaderWhoseTokensCannotBeReadProlongNoToken` and `nodesThatComeBackWithoutALeaderEndNoCut` in `TokenCacheTest`, and `CutOffRoutesTest.anOperatorCanStillInspectTheNodesButNotChangeThem`. All failed before. The check's script passes, also with `--control`.
