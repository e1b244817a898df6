# A fork's losing side was deleted if its node had been drained

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a reading of the fix for [a machine that was put back](2027-01-07-machine-put-back.md), made by a model, and shown in the simulation.

**How it showed.** The only node with the losing history is down, and is drained. It returns, is told that its replicas are unwanted, and deletes them with the confirmed clicks.

**Cause.** Rows were rescued only when a leader's entries or checkpoint replaced them. An unwanted replica gets neither.

**Fix.** Before it goes, a replica asks the leader for its last entry. If the leader lacks that, it finds the first that is lacking and rescues from there, or takes the leader's checkpoint if that entry was committed.

**Wrong guess.** Asking is not enough: in 2 of 12 schedules the leader's log began too late to tell. The replica then copies the checkpoint, as if it were to stay, and that compares the archives.

**A bug of the fix.** A replica that copies in this way ignored letters, and so the marks in them, and as it is no voter nobody sent it those again (`ConsensusSimulationTest`, 2 of 3,000 schedules). It now takes the marks.

**Cost.** One more call for each replica that leaves. The copy had bugs of its own, and [a comparison](2027-01-07-drained-witness-low-on-disk.md) has replaced it.

**Test.** `ForkTest.alsoIfTheWitnessIsDrainedBeforeItReturns`.

## Before `upgrade finish`

The question about the leader's log is a message of format version 2, and under version 1 the replica took "cannot ask" for "lacks nothing". It now goes straight to the comparison, which needs only messages of version 1.
That costs each replica that leaves before `upgrade finish` a checkpoint of its leader, and a second or two. `DrainedReplicaTest.aWitnessLosesNoClickBeforeAnUpgradeIsFinished` failed before. It was not run against a node of 62b83da.

Of 200 such schedules 190 passed. Nine missed a confirmed void, as did 8 of 200 with no drain: version 1 rescues no verdict of the last entry, since it keeps no trace of a retraction that missed one. In one, the machine that was
put back copied the witness's checkpoint and did not serve again, since nothing found a fork under version 1. That [has been fixed](../upgrades/2027-01-08-fork-unseen-under-version-1.md).
On a later build 23 of 400 missed a void, and none stayed unready. `DrainedReplicaTest.norAVoid` is expected to fail on the void. Version 1 is frozen, so it can't gain that trace; to rescue the verdict without it
would bring back [a void behind its own undo](../voids/2027-01-07-void-stored-behind-its-undo.md).

**A flaw of the rig.** A fork can lose a move of the manual clock, and the rescue rightly waits for that time. The schedule waited for the replica to go without setting the clock again, so about one seed in a hundred
never ended. Seeds 129 and 289 of 400 were seen waiting so before these changes, and 23 and 123 after. It now sets the clock again first, as the other schedules do.

## Emptied, replaced or removed: no fix at the command

`nodes remove` and `nodes replace` can't refuse or warn on evidence. A fork begins only if no node in reach holds a mark that the machine which was put back misses. Until the witness returns, the others
are therefore, byte for byte, in a state that an ordinary crash of the witness at the time of the image leads to. Any rule that refuses the one refuses the other, and that is the case for which these commands exist.

An emptied disk has nothing left to give. A machine that was replaced or removed is shut out, and must be: the operator has withdrawn its right to write clicks and revocations.

Nor can such a machine tell whether the cluster lacks its rows. The leader's log has mostly moved on by then, and to compare the archives it would have to read everybody's clicks.
So it deletes nothing, and logs what each click replica holds and when to keep the disk. `LostMachinesTest.aWitnessThatIsRemovedBeforeItReturnsKeepsItsClicksAndTheyAreBilled` requires that, and is expected to fail at the bill.
