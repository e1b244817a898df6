# One planted bug was caught only by lucky seeds

**Found by** the independent review of what 0.4.0 admits, made by a model.

**How it showed.** Random schedules first caught `READS_SKIP_THE_BARRIER` at seed 511, 360 or 88 of 1,000, by the commit. Any change could thus fail CI. The other twelve bugs fell by seed 10.

**Cause.** It takes a read from a deposed leader that has yet to step down, after another read has seen a later watermark.

**Fix.** `PlantedBugTest.aReadThatSkipsTheBarrierIsCaught` forces that: it pauses the leader, reads from its successor, and reads again as it resumes. The same schedule must pass with no bug planted.
