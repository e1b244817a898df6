# After a rebuild of its verdicts, a shard falsely answers `void_came_later` (open)

A15. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** For 62 days, every `retract_if_found` gets that answer. The review did not run it.

**Cause.** The archive lacks the retractions that found nothing, so `Verdicts.hasMissed` assumes that each may have been one.

**Suggested fix,** not tried. Answer with a code of its own, which says to use `retract`.

**Test.** None yet.
