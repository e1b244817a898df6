# A start that hangs held every backup up

**Found by** [the independent check of entry ids and large writes](../../measurements/check-of-entry-ids-and-large-writes.md), made by a model, as a lead from the code. It came with [the wait for a start](2027-01-09-k119-backup-stops-the-warm-replica.md), and was never released.

**How it showed.** In the simulation, one node of three was down, and another's ledger replica opened but never caught up. A backup failed after its two minutes, though the start had begun over ten minutes before.

**Cause.** A checkpoint waits up to ten minutes for a replica that starts, and only one that had failed twice was given up on. Those minutes count from a backup's request, and begin again once a checkpoint is stored.

**Fix.** A replica that has not served for ten minutes reports itself as failing too, and nobody waits for it, also if it says that it warms.
It keeps that time itself, since the waiting replica forgets all in each replay.

**Cost.** Backups still fail during those ten minutes. After them, each makes the lone replica replay its log, as in 0.4.0, even if the other's start would have ended.

**A wrong guess.** The lead also named a replica that has halted. One that can't decode any checkpoint held no backup up, even before the fix. One that halts because its copies fail was not run; by the code the ten minutes cover it.

**Test.** `LoneReplicaBackupTest.norForOneThatHasBeenStartingForTenMinutes` failed without the fix. On real nodes, [a later check](../../measurements/check-of-backups-amid-moves-of-the-lead.md) made one start hang, and snapshots resumed after 644 s.
