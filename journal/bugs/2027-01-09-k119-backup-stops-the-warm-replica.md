# A backup stopped a quiet shard's only warm replica (partly open)

K119. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it showed.** A computing follower was killed, and a backup began while the storing replica warmed, which was made to take 55 s. The leader replayed its log, and the shard confirmed no click for 20 s.
A shard with steady clicks was not affected.

**Cause.** `HeldCheckpoints.isOverdue` let a wanted checkpoint wait 20 s for a second replica's digest. The leader then confirmed it by a replay, even if another replica was about to be warm.

**Fix.** The 20 s count from when another replica was last seen to warm, for at most ten minutes. A low disk still waits only 20 s. The check's script passes on real nodes.

**Cost.** The backup waits for the warming. After 2 minutes it fails, and a continuous one tries again.

**Left.** With one node of three down and another's process starting for over 20 s, a backup can still make the leader replay. The simulation shows that, and no fix was tried. A starting replica may itself be the one that wants
the checkpoint, and its request is the same as a backup's, so waiting for it could hold both up.

**Test.** `StoringReplicaTest.aBackupDoesNotRestartTheOnlyWarmReplicaWhileAnotherWarms`, which was marked as expected to fail. It now also demands the checkpoint once the other is warm.

**Expected to fail:** `StoringReplicaTest.norWhileOneIsDownAndTheOtherStarts`.
