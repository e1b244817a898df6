# A second cluster silenced `BackupBehind`, and a storing replica lagged unseen

K143. **Found by** the independent checks of outside programs and of earlier checks' leads, made by a model, on 0.4.0.

**How it shows.** With two clusters in one Prometheus, a fresh snapshot of either kept the alert from firing for the other.
Separately, with a `copy.rate` of 16k at 10,000 attempts a second, a storing replica had 26 of 98 locators after 200 s, and the cluster was called healthy. Nothing was lost.

**Cause.** The alert's `max` has no `by (job)`, and nor has that of `OffloadCopiesMissing`. `CheckpointMirror.whyStuck` counts failed rounds, and a slow one doesn't fail.

**Fix.** Both alerts go by `job`. A storing replica counts as stuck once one copy of a checkpoint takes over a minute. It then computes for 16 minutes, as after failed copies, and logs why.
A lag in segments was the other choice, but a replica learns of newer checkpoints only between copies.

**Cost.** A very large merged file on a slow link now makes a storing replica compute for a while.

**Tests.** `OnCallTest.anotherClustersFreshSnapshotDoesNotSilenceBackupBehind` and `StoringReplicaTest.oneThatCopiesMoreSlowlyThanTheFilesGrowMakesItsOwn`. Both failed before. Both scripts pass, the second on real nodes.
