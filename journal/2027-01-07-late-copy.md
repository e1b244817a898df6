# A late copy of a wrong archive file replaces a checked one (open)

**Found by** the simulation, in 1 of 300 new runs of `ARCHIVE_FILE leader` (seed 5235 of that day's code). It takes a wrong value in the writer's memory, and a slow copy.

**How it showed.** A sound replica stopped, replayed its log and told of a `damaged_file`. The audit of invoices, counts and chains passed.

**Cause.** A bit that flips after the hash is taken leaves the right name. The copy of that file was still under way when the next leader's file had been copied and checked, and then replaced it.
The replica noticed that and fetched the listed file again. But a peer had read the wrong bytes from it meanwhile, and reported them. It doesn't count the file as held while such a copy runs, so its log still has the rows.

**Not fixed.** No fix was tried, for lack of time. A fetch can't be called off. To let a copy wait for an earlier one of its name would hold it up behind a stalled node, and miss a wrong copy that starts later.

**Test.** `LateCopyTest` is the expected failure.
