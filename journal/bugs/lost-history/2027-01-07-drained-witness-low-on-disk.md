# A drained witness that was low on disk deleted a fork's only copy

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** the independent check of the fix for [a drained witness](2027-01-07-fork-witness-drained.md), made by a model, on real nodes. The other cases were found by reading.

**How it showed.** After a fork one node alone has 200 confirmed clicks. It is drained while away, and the leader's log moves past its end. It returns below `disk.reserve`, and deletes its replica at once.
So did one whose log had been set aside, and one that had yet to serve after a move.

**Cause.** Only a copy of the leader's checkpoint could tell whether its rows were there. Where it made none, "cannot tell" was taken for "lacks nothing". Logs that were set aside were not looked at.

**Fix.** `Departure` compares without a copy. It fetches into memory the few parts and segments of the leader's checkpoint that overlap its own rows, and the rescue sends what they lack from memory.
The search can't wait for the network, so it stops at a file that it lacks and goes on from its last position. The search by halves for the first lacking entry is gone.

**Wrong guesses.** One position seemed enough to go on from, but a segment gives its attempts before its verdicts, and 3 of 60 schedules lost a void. Rescued rows first went to disk, which an earlier copy may have filled.
And a member that went on hearing of new terms wrote them to a full disk, so it is frozen meanwhile.

**Cost.** The leader takes a checkpoint for each such replica, which goes a second or two later. A crash amid the comparison stores some attempts twice, as duplicates.

**With no byte free.** Such a disk can't begin a log in place of a damaged one, and only a member with a log asked whether it was wanted. So that replica stayed. Now, if its log is closed, under 8 MiB are free and no replica
in reach lists it as a voter, `DepartureWithoutLog` asks as an incarnation that no log has. It makes the same comparison of its checkpoint and all its logs, and goes only if the leader rules against it once more when all is stored.
`DrainedReplicaTest.alsoIfItsLogIsDamagedThen` failed before. It was not run on a real disk.

[Format version 1](2027-01-07-fork-witness-drained.md) and [a witness which is not drained](2027-01-07-witness-log-set-aside.md) have their own entries.

**Tests.** `ForkTest.alsoIfTheDrainedWitnessIsLowOnDisk` and `DrainedReplicaTest.aWitnessWhoseLogIsSetAsideLosesNoClick`, both seen failing.
