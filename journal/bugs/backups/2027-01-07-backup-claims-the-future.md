# A backup claimed to be complete into the future (K5)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The cluster time had been 2 h ahead, and was confirmed back. A backup at 15:55 was "complete up to 17:54:47", and so said `gap` after the
restore. Senders who repeat everything from that time on repeat nothing.

**Cause.** The claim was the lowest stamp of the click shards. That is true of stamps, but senders go by their own clocks.

**Fix.** Just before it asks the click shards for their checkpoints, the backup notes the earliest of the cluster time, the majority's wall clock and its own
machine's. The claim is the lower of that and the stamps. The cluster time alone would not do: it is wrong in just the hours before the confirmation. This also
covers the check's lead of a snapshot that lacked a click confirmed just before its printed time, if the cause was a cluster time slightly ahead, as it guessed.

**What failed.** `Snapshot.askedAtMs` is new in format 2, and the release before can't read a snapshot that has it. During an upgrade it was at first written all the same if the stamps were
over 2 s ahead, on the guess that this is rare. The independent check of this fix, made by a model, needed only a backup machine whose clock was a minute slow: after the way back, every
backup failed. Until an upgrade is finished the time now lies in a file of its own, which the release before ignores.

**Costs.** A backup machine whose clock is behind makes the claim earlier than need be. Older snapshots keep their claims, and so does any that the release before restores.

**Test.** `ClockLeapTest.aBackupClaimsNoFutureWhileStampsStandThere`.
