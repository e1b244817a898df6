# Behind a proxy for each node, one stopped node failed a third of all commands

**Found by** the independent check of the clients, made by a model. `feed --follow` ended within seconds of a rolling restart.

**Cause.** Reads were repeated only after 429 or 503, and a health check passed with any other status, so also with a proxy's 502.

**Fix.** 502 and 504 count as 503. A `POST` is not sent to a proxy that gave one to the check ahead of it.

**Cost.** With a single proxy whose node is down, a command tries for its whole timeout before it fails.

**Test.** `ProxyAnswersTest.aProxyWhoseNodeIsDownIsPassedOver`.
