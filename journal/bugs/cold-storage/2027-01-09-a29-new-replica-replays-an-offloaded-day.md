# A quiet shard's new replica replayed an offloaded day

A29. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** It waited while the buckets were down, and could report a mend though nothing was wrong. It was seen in [trials](2027-01-09-offloading-under-faults.md) on a manual clock.

**Cause.** A log keeps its last 32 MiB however old they are, and a new replica replays a log that still has its beginning.

**Being quiet was not enough.** An idle click shard logs a tick every 500 ms, and each sync fills a block of 4 KiB. On an idle real node with a real clock, the log grew by 496 KB in 60 s.
So it passes 32 MiB, and one more file of 8 MiB, in about 85 minutes. A day is offloaded only after 64 later ones are sealed. It therefore took a leap of about 64 days within those minutes: on a manual clock, or after a stop of two months.

**Fix.** A log that still has its beginning is trimmed up to its checkpoint as soon as that names an offloaded file. A new replica then copies a checkpoint.
That happens once in a log's life, and costs a follower that lags just then a copy. A replica that returns with an old log of its own may still apply entries of such a day.

**Wrong guesses.** It first seemed that this needed the stamps of the entries, and a way to end a log's file early. But only a log's beginning invites a replay, and a trim within a file just frees nothing yet.
A first test passed without the fix, since most simulated nodes keep only 8 KiB of log.

**Test.** `OffloadSimulationTest.aNewReplicaReplaysNoOffloadedDay`. Without the fix, the emptied node wrote the offloaded files again.
