# A busy control shard stored a checkpoint only every ten minutes

**Found by** `RollingUpgradeTest`, after [checkpoints began to wait for a majority](2027-01-07-wrong-state-that-spreads.md). It waited three minutes for one in vain. I first blamed the busy machine.

**Cause.** Each control replica takes a checkpoint by its own timer. While entries keep coming, as from a rule that watches or a manual clock, no two take one at the same entry. So none was confirmed, and each was stored
unchecked when its patience ran out.

**Fix.** While the shard keeps changing, the leader's timer logs the entry that a backup uses, and all replicas take a checkpoint exactly there. Choosing entries by their index would need no message, but
would follow the rate of entries and not the time.

**Cost.** One small entry every 10 s while the control shard is busy.

**Tests.** `RollingUpgradeTest`, and `TokenTableTest.whileChangesKeepComingTheLeaderLogsWhereToTakeACheckpoint`.
