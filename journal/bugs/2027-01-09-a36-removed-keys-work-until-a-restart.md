# A removed portal key or replaced admin token can go on working (open)

A36. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** The key works until the node restarts, and the token on a node that did not get the new `cluster.def`. The review did not run it.

**Cause.** A node reads `portal.keys` only as it starts, and the token's replacement is not logged.

**Suggested fix,** not tried. Read the keys again as certificates are, and log the replacement in the control shard.

**Test.** None yet.
