# A backup claimed to be complete into the future (K5)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The cluster time had been 2 h ahead, and was confirmed back. A backup at 15:55 was "complete up to 17:54:47", and so said `gap` after the
restore. Senders who repeat everything from that time on repeat nothing.

**Cause.** The claim was the lowest stamp of the click shards. That is true of stamps, but senders go by their own clocks.

**Fix.** Just before it asks the click shards for their checkpoints, the backup notes the earliest of the cluster time, the majority's wall clock and its own
machine's. The claim is the lower of that and the stamps. The cluster time alone would not do: it is wrong in just the hours before the confirmation. This also
covers the check's lead of a snapshot that lacked a click confirmed just before its printed time, if the cause was a cluster time slightly ahead, as it guessed.

**Costs.** `Snapshot.askedAtMs` is new in format 2, and the release before can't read a snapshot that has it. So until an upgrade is finished it is written only
when the stamps are over 2 s ahead. A backup machine whose clock is behind makes the claim earlier than need be. Older snapshots keep their claims.

**Test.** `ClockLeapTest.aBackupClaimsNoFutureWhileStampsStandThere`.
