# After a fork, a replica's manifest never grew again

**Found by** the simulation's `putBackMachine`: seed 126 under format version 2, and seed 2 under version 1, of that day's code.

**How it showed.** One replica applied every entry and listed no segment. So it could store no checkpoint, and its manifest stayed empty.

**Cause.** A checkpoint includes the listings of the segments that were rolled by its entry, though those are logged later. The witness had such a checkpoint in the part that both histories share, and the fork replaced the
entry with the listing. It then led, took the segment for listed, and went on with the next. A replica that had never seen the listing ignored all later ones.

**Fix.** Until a run has applied a listing of its checkpoint's last segment or a later one, its proposals repeat that checkpoint's last 64 listings. The rows are the same in both histories, and every release ignores a repeat.

**An option that lost.** To log the repeats as soon as a replica leads would add an entry to most starts, for a fault that is past the promise.

**Cost.** After some starts, one entry is longer by up to 64 listings. Not timed.

**What is left,** by reading. The other replica catches up only with the next segment. If it leads before that while both others have the listing, they refuse its copies until the lead moves.

**Test.** `ListingAfterForkTest` failed before.
