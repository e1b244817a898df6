# A wrong statement was copied before it was compared

**Found by** `WrongStateTest`, with `STATEMENT_FILE` on the leader and seed 1, after other changes had given that seed a new course.

**What happened.** The leader wrote a statement with a flipped bit that its own check missed. A follower confirmed the state of the leader's next checkpoint, and the leader stored it.
The third replica returned and copied it. The two then outvoted the sound one, which took the wrong file. The invoices were right.

**Cause.** A checkpoint waited only for the digest of its state. Statements are written in the background, so two checkpoints of one entry needn't name the same ones.

**Fix.** `HeldCheckpoints` also waits until each statement is confirmed. The same seed now has the third replica copy the checkpoint before, and the leader mend its file by a replay.
The wait has the bounds that the wait for the state has. A checkpoint whose state is confirmed is stored after that, with no replay, so a slow follower can't stop a leader.

**Left open.** Other files that are made in the background, such as merged runs, have the same gap. Waiting for every file was not tried: another replica may merge one away
before any of its checkpoints names it.
