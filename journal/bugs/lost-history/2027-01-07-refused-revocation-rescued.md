# A revocation that was refused was rescued

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a reading of the [rescue of revocations](../access/2027-01-07-revocation-lost-in-a-fork.md), made by a model, and shown in unit tests.

**How it showed.** A revocation is answered 404, and its replica later drops the entry. The rescue repeats it on the token that has that name in the surviving history.
The same happened to the loser of two operators' simultaneous revocations of each other, which was answered 409.

**Cause.** Both were refused only when their entries were applied, and a rescue sees entries but not their outcomes.

**Fix.** The leader makes every check before it logs a revocation, and takes revocations one at a time. Only a revocation can make another fail, so none that a client is refused reaches the log.

**A wrong guess.** The early 404 was once left out for fear that a deposed leader would give it from stale state. But these checks already run behind a read barrier.

**Cost.** Revocations no longer overlap: each takes a read barrier and a commit.

**What is left.** A refused entry that an earlier release logged looks like a confirmed one, and is still rescued if a fork drops it and the upgrade is finished by then. Leaving out all such entries would lose confirmed revocations.

**Tests.** In `TokenTableTest`: `aRevocationThatFoundNoTokenIsNotMadeAgain` and `theRefusedOneOfTwoRevocationsAtOnceIsNotMadeAgain`. `aDeposedLeaderDoesNotSayThatThereIsNoSuchToken` guards the barrier.
