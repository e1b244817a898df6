# A restore revived revoked tokens in silence (S3)

Superseded by [A restore suspends the backup's tokens](../../decisions/tokens-after-a-restore.md).

**Found by** a reading of the manual, made by a model. The manual admitted it, and the command said nothing.

**Cause.** A snapshot holds the tokens as they were, and the revocations since are lost with the cluster.

**Fix.** `restore` names the tokens that work in the new cluster, and says that this includes any revoked since. If an older snapshot is restored, as after a leap, it also names those
that the newest shows as revoked.

**Not built.** Revoking those by itself: each node restores from its own copy of the folder, and all must get the same state. A revocation after the last snapshot is known to nobody but the operator.

**Test.** `BackupAndRestoreTest.aRestoreTellsWhichTokensItRevives`.
