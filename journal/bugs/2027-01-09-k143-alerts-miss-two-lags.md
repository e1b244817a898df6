# A second cluster silences `BackupBehind`, and a storing replica lags unseen (open)

K143. **Found by** the independent checks of outside programs and of earlier checks' leads, made by a model, on 0.4.0.

**How it shows.** With two clusters in one Prometheus, a fresh snapshot of either kept the alert from firing for the other.
Separately, with a `copy.rate` of 16k at 10,000 attempts a second, a storing replica had 26 of 98 locators after 200 s, and the cluster was called healthy. Nothing was lost.

**Cause.** The alert's `max` has no `by (job)`, and nor has that of `OffloadCopiesMissing`. `CheckpointMirror.whyStuck` counts failed rounds, and a slow one doesn't fail.

**Suggested fix.** Add `by (job)`, with which the check passed. Let a replica that is several segments behind compute, and report it; that has not been tried.

**Test.** `OnCallTest.anotherClustersFreshSnapshotDoesNotSilenceBackupBehind`. The lagging replica has none.
