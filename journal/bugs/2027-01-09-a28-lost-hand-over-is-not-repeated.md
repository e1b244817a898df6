# A shard that loses a hand-over's history refuses the moved ids (open)

A28. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It takes a loss of history that the promises exclude. No day is sealed afterwards. The review did not run it.

**Cause.** By the manual, nothing logs the hand-over's steps again.

**Suggested fix,** not tried. Let the control shard repeat them for a shard that is behind the map.

**Test.** None yet.
