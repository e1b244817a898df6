# After a restart with no quorum, `status` took only the `admin` token (M3)

**Found by** a reading of the manual against the code, made by a model.

**How it showed.** With any other operator's token it said "no node answers" of a running node, just when it was needed. The manual says to keep `admin` offline.

**Cause.** A node that restarts honours no token until a control replica serves, so that no revoked one comes back.

**Fix.** A node saves the hashes of the operators' tokens in `seen-operators`, with the table's version. If that is the last version that it saw, they may read `/v1/status` and `/v1/health`, and nothing else.
It is a file of its own, which the release before ignores. `status` says "no node answers" only if none did.

**Cost.** One more small write for each change of the tokens. A token that was revoked while the node was down can read those two routes until the node hears of it.

**Test.** `TokenCacheTest.anOperatorCanAskWhyAfterARestartWithNoLeaderUntilTheTokenIsRevoked`.
