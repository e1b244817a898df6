# No alert warned that a token was about to expire

A38. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Its sender then gets 401, on which some shippers drop their clicks. Clients also miss a new authority until they restart. The review did not run it.

**Cause.** No alert covered tokens, and clients read their CA file once.

**Fix.** `TokenEnding` fires while a program's token is in the last quarter of its life and within two weeks of its end, and for a day after, unless it is revoked. An alert on the nearest end of any token would never stop
where people or short jobs have tokens. The metric is only a count, since `/metrics` needs no token. The Java client, and so the Kafka sink, reads its CA file for each new connection, and keeps the last sound content.

**Tests.** `TokenRoutesTest.aProgramsTokenIsToldOfFromNearItsEndUntilItIsRevoked`, the alert's cases in `OnCallTest`, and `HttpsTest.followsItsFileToANewAuthority`.
