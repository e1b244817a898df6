# CI's test jobs could delete each other's classes

**Found by** a run of `.ci/run` on 0594ce58, in which the system and simulation jobs failed after 9 and 16 s with "cannot find symbol" in the tests of `raft`.

**Cause.** Three jobs start at once on one built tree. Maven's compiler plugin reads its list of a module's sources, and writes it again, on every run.
The unit job logged "added or removed source files" for a module in which none had changed, and compiled it again, which first deletes its classes.
That it had read the list while another job wrote it is inferred: emptying the list by hand gives the same message.

**Fix.** The test jobs turn the incremental compiler off, and go by the files' times. The build before them still uses it.

**Checked** by hand, as CI has no test of itself: with the option the list is not written, and an emptied one causes no compilation.
