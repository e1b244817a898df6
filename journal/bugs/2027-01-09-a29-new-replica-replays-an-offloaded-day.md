# A quiet shard's new replica replays an offloaded day (open, but only after a leap of 64 days)

A29. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It waits while the buckets are down, and may report a mend though nothing was wrong. The review did not run it. It was seen in [trials](2027-01-09-offloading-under-faults.md) on a manual clock.

**Cause.** A log keeps its last 32 MiB however old they are, and a new replica replays a log that still has its beginning.

**Being quiet is not enough.** An idle click shard logs a tick every 500 ms, and each sync now fills a block of 4 KiB. On an idle real node with a real clock, the log grew by 496 KB in 60 s.
So it passes 32 MiB, and one more file of 8 MiB, in about 85 minutes. A day is offloaded only after 64 later ones are sealed. The log can therefore hold such a day only if the
cluster time has leapt by about 64 days within those minutes: on a manual clock, or after a stop of two months.

**Not fixed.** Dropping the log of offloaded days would need the stamps of its entries, which the host doesn't decode. A log is also trimmed only by whole files, so it would have to end one early.
That seemed more risk than this case is worth, and was not tried.

**Test.** None.
