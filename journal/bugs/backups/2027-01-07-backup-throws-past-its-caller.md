# A backup's check of its history threw the wrong exception

**Found by** `RestoreTest`, at seed 7, once other changes had moved the simulation's seeds. The check was an hour old.

**How it showed.** When no replica gave a part of the archive, the backup ended with an `UncheckedIOException`, and not with its usual error.

**Cause.** The new check reads parts through a lambda, and nothing unwrapped its failure.

**Fix.** `Backup.prepare` unwraps it.

**Test.** That seed of `RestoreTest`.
