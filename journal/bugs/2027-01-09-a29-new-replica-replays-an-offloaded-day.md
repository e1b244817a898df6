# A quiet shard's new replica replays an offloaded day (open)

A29. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It waits while the buckets are down, and may report a mend though nothing was wrong. The review did not run it.

**Cause.** By the manual, a log keeps its last 32 MiB however old they are.

**Suggested fix,** not tried. Drop the log of days that are offloaded.

**Test.** None yet.
