# A rule with a limit can trail by minutes, or fail (open)

A40. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Over tens of millions of clicks, late ones delay its voids by minutes, where the manual promises seconds. Past 500,000 bursts it fails. The review did not run it.

**Cause.** The review did not trace it.

The manual now states both. The failure is a stated limit, with a clear error.

**Suggested fix,** not tried. Measure the delay, and trace it.

**Test.** None yet.
