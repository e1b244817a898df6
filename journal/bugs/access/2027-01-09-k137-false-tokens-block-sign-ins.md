# False tokens blocked sign-ins through the portal

K137. The independent check of leads found it, on 0.4.0.

**How it showed.** One connection sends the token `a.b` a thousand times a second. Most sound sign-ins then get 429.

**Cause.** Signatures were checked on threads that also take clicks, so all callers shared a budget of 200 checks a second. At 10,000 remembered tokens all were forgotten, which locked out those who were signed in too (A35).

**Fix.** A token that doesn't parse is refused at once. Any other new one is checked on one thread of its own, when its request's turn comes on its connection. A connection runs one such request at a time, so connections
take turns with no scheduler. Signed tokens only read, so the request's body need not be kept meanwhile. Expired tokens are forgotten first, and one that is forgotten early is only checked again.

| option, none of them built | why it lost |
|---|---|
| Only parse before counting | A well-formed forgery does the same harm |
| No budget, and close a connection after a false token | A flood behind a proxy would use up the threads that take clicks |
| Hold a connection's input until its check ends | What has been read already would need a budget of its own |

**Cost.** Forgeries can keep one thread busy, where they had 200 checks a second. Over 4,096 connections that all wait for a check still bring 429.

**Tests.** In `SignedTokensTest`: `aFloodOfFalseTokensHoldsUpANewOneByOneCheck`, `aFloodOfFalseTokensHoldsUpNoKnownOne` and `noNumberOfForgeriesUsesUpTheChecks`, all with well-formed forgeries, and `expiredTokensAreForgottenFirst`.
The second used to demand a 429 after 200 checks. The check's script passes. On a real node, 40 of 40 sign-ins also passed amid 8,126 well-formed forgeries on eight connections.
