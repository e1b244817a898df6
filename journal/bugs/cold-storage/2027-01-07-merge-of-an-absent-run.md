# A merge that lacked a cold run ended every ledger replica

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Three nodes restarted while their shared cold disk was away. One ledger shard then stopped on all of them every 3 s. Today had no dashboards and no seal, though neither needs a cold day.

**Cause.** A run may go cold before its group of four is whole. The merge then met a missing file, which stopped the replica, and each start met the same merge. An earlier fix had put off only merges that came out wrong.

**Fix.** A merge that meets a damaged or missing file is put off too. The host already hears of such a file from any work off the loop, and repairs it if it can. Keeping runs hot until they are merged would not help a file that is lost.

**A wrong guess.** The check had found that cause by reading, and its script still failed after this fix. A stack trace showed a second reader: statements that no checkpoint named yet were being written again
at the start, from cold runs and the cold statement before. A missing file now holds only that close, and says so. [Statements also stay hot](2027-01-07-cold-disk-not-refilled.md) until a checkpoint names them.

**Tests.** `WrongOutputTest.aMergeOfFilesThatFailsIsDoneAgainWhileTheShardServes` and `anExceptionInAStatementHoldsOnlyTheClose`.
