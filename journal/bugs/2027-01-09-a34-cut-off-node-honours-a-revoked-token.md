# A node that is cut off honours a revoked token for an hour (open)

A34. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** The manual states the hour. The review did not run it.

**Cause.** `TokenCache.identify` trusts its table for that long without word from the control shard.

**Suggested fix,** not tried. Cut it to a minute. Such a node can neither store nor read clicks, so little is lost.

**Test.** None yet.
