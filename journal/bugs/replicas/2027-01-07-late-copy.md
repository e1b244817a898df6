# A late copy of a wrong archive file replaced a checked one

**Found by** the simulation, in 1 of 300 new runs of `ARCHIVE_FILE leader` (seed 5235 of that day's code). It takes a wrong value in the writer's memory, and a slow copy.

**How it showed.** A sound replica stopped, replayed its log and told of a `damaged_file`. The audit of invoices, counts and chains passed.

**Cause.** A bit that flips after the hash is taken leaves the right name. The copy of that file was still under way when the next leader's file had been copied and checked, and then replaced it.
The replica noticed that and fetched the listed file again. But a peer had read the wrong bytes from it meanwhile, and reported them. It didn't count the file as held while such a copy ran, so its log still had the rows.

**Fix.** A fetch asks a `CopyGate` before it puts its file in place, so it can be called off. No message or stored byte changes.

| a copy of other bytes under the name | now |
|---|---|
| Is under way when another starts, or a file arrives | It is called off. If it is already being put in place, the new copy is refused, and is tried again |
| Starts after a copy has arrived | The files that are here are [checked first](2027-01-07-wrong-file-over-a-sound-one.md), as the replica's own already were |
| Starts after the listing | It is refused |

**An option that lost.** To let a copy wait for an earlier one of its name would hold it up behind a stalled node, and miss a wrong copy that starts later.

**What is left,** by reading. A replica that has started again doesn't know its unlisted files, and a file that it writes itself can still lose to a copy that is already being put in place.
It then doesn't count the file as held, and fetches the listed one. A peer that reads the wrong bytes before that still makes it replay its log.

**Tests.** Both cases of `LateCopyTest` failed before: a slow copy, and a slow request for one.
