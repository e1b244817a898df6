# A wrong value that was copied before it was compared

Superseded in part by [Replicas are compared by one rule](../../decisions/comparing-replicas.md).

**Found by** the simulation: at 62b83da, 10 of the 3,600 runs of `WrongStateTest -Dwrong.schedules=120` failed, and in two a day never sealed. It has not been seen on real nodes, since it takes a wrong value in a replica's memory.
Any new message moves every later event of a seed, so those runs can't be pinned. `SpreadingStateTest` forces the cause instead.

**Cause.** A replica stored a checkpoint first, and compared it up to 5 s later. By then it had trimmed its log and deleted the older files, so the wrong value couldn't be made again, and it offered that checkpoint to others.
One copy gave the wrong state two votes. A replica that restarted from it could also lead, and stamp the log with a wrong time.

**Fix.** The order is turned round. A checkpoint is held in memory until a majority has made the same, and the deletions that it allows wait with it. What is on disk, and so all that a copy or a restart starts from, has been made twice.
A replica that is outvoted on something newer only replays. Where two differ and the third is away, both replay, the leader last, and the wrong value goes without a vote.

| option | why it lost |
|---|---|
| Rebuild a disputed file from the archive | It helps locators and verdict runs, at a replay of up to 186 days. The ledger's batches are in no archive. The log has all of them, if it is only kept a moment longer |
| A copy casts no vote | The right replica survives, but two wrong ones stay beside it |
| Make the save wait for the others | Simpler, but the slower replica would pace the leader, and a lone one would stop |
| Wait until every claim is confirmed | Replicas merge files at their own pace, so an idle shard would wait for its next checkpoint. The state's claim and no objection are enough |

Ledger merges and statements have checks of their own, so they need no second replica before they are stored. Merged verdict runs had none, and are now made twice.

**Cost.** A merge of verdict runs takes twice the CPU. Each checkpoint takes a few small messages, and is stored a round trip later. A replica that serves alone keeps all the log of that time, up to `disk.reserve`, and replays that after a crash. A sound replica replays once when its only peer errs.
No format changes, and a node of the release before answers the same questions.

**A replica that runs alone.** At first a checkpoint was stored unconfirmed after 10 minutes in any case, and a copy then spread its wrong value. That patience now runs only while a majority of the replicas serve, and not while the node is paused.
It is still needed then, since the others may have started past the checkpoint's entry.

**A replica that is alone and must store.** After 20 s a checkpoint was stored unconfirmed if a backup, a copy or a full disk waited. To refuse would leave the shard's last copy with no backup and no successor.
Now that replica replays from its stored checkpoint, and stores what it makes then. If that differs from the first time, it tells of a mend. One wrong value is in only one of the two runs, and it is far more likely to be in the first, which lived longer.

The shard serves nothing during that replay, which covers all the time that it was alone, and a backup gives up after two minutes. That cost arises only while a majority of the replicas don't serve.
Followers that serve but lag cause no replay, or one node down and one slow disk would stop a shard at each backup. A second instance that replays beside the first would spare the pause, but needs the id index's memory twice; it was not built.

**What is left.** A checkpoint is still stored unconfirmed if a majority serves and nobody confirms it, in 20 s while it is wanted and otherwise in 10 minutes. So is a wrong value that a replay makes again, or first.
`UnconfirmedValueTest.aWrongCheckpointIsNotStoredWhileTheFollowersServeAndConfirmNothing` is the expected failure for the 20 s. `norWhileTheyKeepUp` is the same without the followers' delay, and passes.

**Wrong guesses.** A wanted checkpoint first waited only 3 s, and one run in 3,600 copied a wrong one during a short cut. In another, the next checkpoint made a wrong claim anew before anybody had objected, and the wrong checkpoint passed; such a one is now skipped.
At first an objection lapsed when its replica no longer knew the claim. The sound one forgets it while it replays, and the wrong leader stored its checkpoint in that moment.

**Tests.** `SpreadingStateTest` was the expected failure, and passes. It has gained disputes between two replicas, and three that are outvoted at once. `WrongStateTest` audits the mends amid faults again,
and asks there too that the mend is told, unless the replica started again first. Its wrong checkpoints restart their node once they are stored. In `OutvotedStateTest` the wrong claim now survives the replay, so that the replica must copy.

**Runs.** With the first form of the fix, 3 of the 3,600 runs failed under the stricter audit, and in none did a day stay unsealed. Two are the wrong guesses above. In the third the simulation waited for a damaged file to regain the bytes of a rejected one.
The 3,600 were not run again after those three changes.

**Tests of a replica that runs alone.** `soIsOneWhoseReplicaRanAloneForLong` and `soIsOneWhoseReplicaServedForLongBesideOneThatOnlyVoted` failed before, with no mend after 610 s. `soIsOneWhoseReplicaWasAskedForABackupMeanwhile` failed until the replay, and `aSoundReplicaThatServesAloneGivesItsBackupAndServesOn` guards the sound case.
The other replica must go just as the checkpoint is saved. If it goes earlier, no checkpoint holds the value, and a replay removes it.
