# A portal key on an unknown curve kept a node from starting

**Found by** the independent check of the upgrade and the runbooks. It is the rest of K142, and rare.

**Promise.** A key of a kind that the manual's table lacks is logged and left out.

**How it showed.** `portal.keys` held a usable RSA key and one on `BP-256`. The node exited with 1, and named the key's position and curve. With an Ed448 key or a short RSA key it started, and logged that.
A key of the unknown type `AKP` was left out with no line in the log.

**Cause.** The keys were filtered only after `JWKSet.load`, which fails on an EC curve that it doesn't know, and drops an unknown type in silence.

**Fix.** `PortalKeys` parses each key by itself, and logs each that it leaves out.

**Test.** `SignedTokensTest.soIsOneOnACurveThatTheLibraryLacks`. The check's script passes.
