# False tokens block sign-ins through the portal (open)

K137. The independent check of leads found it, on 0.4.0.

**How it shows.** One connection sends the token `a.b` a thousand times a second. Most sound sign-ins then get 429.

**Cause.** Signatures are checked on threads that also take clicks, so `SignedTokens.countCheck` allows 200 checks a second. All callers share them.

**Two short cuts were considered, and not built.** Parsing before counting would pass the check's script, but a well-formed forgery does the same harm.
Dropping the budget, and closing a connection after a false token, would let a flood behind a proxy use up the threads that take clicks.

**Suggested fix.** Check signatures on a pool of their own, with turns by connection. `Dispatcher.identify` must then be able to wait.

**Test.** `SignedTokensTest.aFloodOfFalseTokensHoldsUpNoNewOne`, a known issue, uses a well-formed forgery. Its neighbour used to demand that a sound token be refused,
and now demands that of a false one.
