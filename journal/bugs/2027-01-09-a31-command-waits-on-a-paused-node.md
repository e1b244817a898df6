# A command waits on a paused node though another is up (open)

A31. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** In an earlier check, one waited for 120 s.

**Cause.** `ApiCall.nextTry` cuts the first try short only for reads.

**Suggested fix,** not tried. Do so for every request that is safe to repeat.

**Test.** None yet.
