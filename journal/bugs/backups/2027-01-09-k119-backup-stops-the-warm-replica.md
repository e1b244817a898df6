# A backup stopped a quiet shard's only warm replica

K119. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it showed.** A computing follower was killed, and a backup began while the storing replica warmed, which was made to take 55 s. The leader replayed its log, and the shard confirmed no click for 20 s.
A shard with steady clicks was not affected.

**Cause.** `HeldCheckpoints.isOverdue` let a wanted checkpoint wait 20 s for a second replica's digest. The leader then confirmed it by a replay, even if another replica was about to be warm.

**Fix.** The 20 s count from when another replica was last seen to warm, for at most ten minutes. A low disk still waits only 20 s. The check's script passes on real nodes.

**Cost.** The backup waits for the warming. After 2 minutes it fails, and a continuous one tries again.

**The same with a start.** With one node of three down and another's replica starting for over 20 s, a backup still made the leader replay. A starting replica may itself be the one that wants
the checkpoint, and its request was the same as a backup's, so waiting for it could have held both up. It now says so in `SaveCheckpoint`, and any other request waits for a start as for a warming.
The ten minutes count from the first request, since each new backup used to begin them again. Until `upgrade finish` no request can be told apart, and the 20 s stand.

That first version also waited ten minutes for a replica whose every start fails, which `SpreadingStateTest.aSoundReplicaThatServesAloneGivesItsBackupAndServesOn` caught in a whole run of the tests.
A replica that has failed twice since it last served now reports that, and nobody waits for it.

To go by whether the other replica reports an applied entry needs no new format, but misses one that is fetching or repairing files, which takes longest. It was not built.

**Tests.** In `StoringReplicaTest`, `aBackupDoesNotRestartTheOnlyWarmReplicaWhileAnotherWarms` and `norWhileOneIsDownAndTheOtherStarts`, which were both marked as expected to fail. They now also demand the checkpoint once the other is ready.
The two after them show that a start's own request doesn't wait, and that backups don't wait for ever. The case of the start ran only in the simulation.
