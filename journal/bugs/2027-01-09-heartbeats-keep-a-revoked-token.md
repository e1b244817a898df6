# A node that got only heartbeats honoured a revoked token past the minute (open)

**Found by** the independent check of users' tools, made by a model, in trying to break [the minute's limit](2027-01-09-a34-cut-off-node-honours-a-revoked-token.md).

**The promise.** `security.md` and the known issues: on a node that can't learn of a revocation, the token can only send clicks after a minute, and nothing after an hour.

**How it showed.** Two nodes had one replica of each shard. A relay held back all their connections but the heartbeats', which is the simulation's "data lane that is silent". A fraud token was revoked,
and the answer named node 2 as unreached. The token voided clicks there until the trial ended, after 145 s, and again in a second run. With the heartbeats held back too, it got 503 from 70 s on.
By the code there is no limit, also for the hour. It takes fewer replicas than nodes, since otherwise such a node can serve nothing.

**Cause.** `TokenCache.poll` ends the cut whenever `hearsMostOfControl`, which goes by heartbeats on the urgent lane. The tokens are read on the data lane.
Hearing those nodes doesn't show that they have committed nothing new.

**A fix to try.** Let heartbeats end the cut only while none of them claims the control shard's lead. Or read the tokens on the urgent lane.

**Test.** None yet. The script is `known-issues/operator/heartbeats_keep_a_revoked_token.py` in the system tests' resources.
