# The manual's senders believed a proxy (K19, M10)

**Found by** the independent check of the clients, and by a reading of the manual, each made by a model. Behind a proxy that redirects to its sign-in page,
the Python and curl examples exited with 0, and nothing was stored. Python also gave up on 408, which the manual didn't list.

**Cause.** Both went by the status alone. urllib follows a redirect as a GET, with the token, and `--fail-with-body` passes a 3xx.

**Fix.** Python checks that the answer's counts add up to its clicks, keeps the token from redirects, and repeats after 408 or an answer that is cut off
(`IncompleteRead` is no `OSError`). The curl example ends by looking for a node's own words of confirmation.

**The same mistake elsewhere.** The Java example exited with 0 on a click that was not confirmed. The Java client took any JSON with an empty `results`
for "all accepted", since it checked `accepted` only if that was there. The client's test stub had left it out, and now gives it.

**Tests.** `ExamplesBehindAProxyTest` runs all three as printed. `ProxyAnswersTest.aStrangersEmptyResultsConfirmNothing`.
