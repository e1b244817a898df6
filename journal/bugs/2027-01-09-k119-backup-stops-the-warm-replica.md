# A backup stops a quiet shard's only warm replica (open)

K119. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it shows.** A computing follower was killed, and a backup began while the storing replica warmed, which was made to take 55 s. The leader replayed its log, and the shard confirmed no click for 20 s.
A shard with steady clicks was not affected.

**Cause.** `HeldCheckpoints.isOverdue` lets a wanted checkpoint wait 20 s for a second replica's digest. The leader then confirms it by a replay, even if another replica is about to be warm.

**Suggested fix.** Let the backup wait for as long as another replica is warming. It has not been tried.

**Test.** `StoringReplicaTest.aBackupDoesNotRestartTheOnlyWarmReplicaWhileAnotherWarms`.
