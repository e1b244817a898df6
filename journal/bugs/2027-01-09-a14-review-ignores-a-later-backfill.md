# A rule doesn't void again what its review has retracted (open)

A14. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** After a mend or restore, a rule's review retracts a void since its burst is within the limit. A backfill then takes the burst past it, and the click stays billed. The review did not run it.

**Cause.** `Review` takes a minute for settled after 24 h, though a backfill can add to it for 14 days.

**Suggested fix,** not tried. Settle minutes after 14 days, with one more review then.

**Test.** None yet.
