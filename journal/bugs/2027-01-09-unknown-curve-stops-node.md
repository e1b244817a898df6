# A portal key on an unknown curve keeps a node from starting (open)

**Found by** the independent check of the upgrade and the runbooks. It is the rest of K142, and rare.

**Promise.** A key of a kind that the manual's table lacks is logged and left out.

**How it showed.** `portal.keys` held a usable RSA key and one on `BP-256`. The node exited with 1, and named the key's position and curve. With an Ed448 key or a short RSA key it started, and logged that.
A key of the unknown type `AKP` was left out with no line in the log.

**Cause.** `SignedTokens` filters the keys only after `JWKSet.load`, which fails on an EC curve that it doesn't know, and drops an unknown type in silence.

**Suggested fix,** not tried. Parse each key by itself.

**Test.** `known-issues/operator/unknown_curve_stops_node.py`, in the resources of the system tests.
