# A copy of a wrong file could outvote the sound replica (fixed in part)

A21. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code. It takes a planted wrong value, so it was shown only in the simulation.

**How it showed.** One replica misread a bit while it merged verdict runs, and stored the result before the others had merged. A second copied that checkpoint. The third then merged rightly, was outvoted,
replayed, was outvoted again, and copied the wrong file. `status` blamed the sound replica.

**Cause.** A replica reported the digests of the checkpoint that it started from as its own, wherever that came from.

The same mistake was in the replay of a replica that runs alone. Whatever the replay made counted as made twice, even if it differed from the first time. So an error in the replay was stored, and could be copied.

**Fix.** A replica notes in its folder which files it has copied or fetched as repairs. Those object, but don't count, until a majority has confirmed them. Their holder sides with a value that was computed twice, so the sound replica wins
after one replay, and both others copy its file. A lone replay counts only where it agrees with one of the two runs before. [The decision](../../decisions/a-second-opinion.md) has the options.

The note is of format version 4, so copies from before `upgrade finish` still vote.

**Still open.** If the sound replica has stored its own file too, neither side can make it again. Nobody is outvoted on that file, but the wrong one stays, and what two replicas make of it can outvote the third.
The same holds if the sound replica's inputs can't be confirmed any more. Rebuilding a disputed run from the archive would decide it for click shards; that was not tried.
`CopiedFileTest.aWrongFileIsMendedThoughTheSoundReplicaHadStoredItsOwnUnconfirmed` is the expected failure.

A copy or repair that has the right CRC-32C but other bytes has no vote either, but by the code its holder never asks about those bytes, and keeps them. No test covers a repaired file's vote.

**Tests.** `CopiedFileTest.theSoundReplicaIsNotOutvotedAndTheOthersGetItsFile`, also with a restart of the copier, and `UnconfirmedValueTest.norIsOneThatOnlyTheReplayGetsWrong` fail without the fix.
`norDoesACopyOfASoundFileLetAWrongOneStay` guards the opposite case. `VoteTest` has the rule, with a seeded property.

**A wrong guess.** The first plant changed a verdict's id in the run. Ids are stored as hashes, so it now flips a bit of that key.
