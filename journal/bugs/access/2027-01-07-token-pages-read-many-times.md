# Each refresh read all pages of the tokens itself

**Found by** a model, as a slow restart with 400,000 tokens.

**Cause.** Each change of a token asks every node to refresh. On a node that was still loading, each refresh began a chain of pages of its own, so the leader sent the table many times.

**Fix.** One chain reads the pages. Other refreshes wait for it, and then ask once. Single pages still go side by side, so a call that hangs holds up no revocation.

**Test.** `TokenCacheTest.refreshesShareThePagesOfALargeTable` counts the tokens that are sent.
