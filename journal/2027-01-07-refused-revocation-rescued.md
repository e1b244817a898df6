# A revocation that found no token was rescued, and hit a later one

**Open.**

**Found by** a reading of the [rescue of revocations](2027-01-07-revocation-lost-in-a-fork.md), made by a model, and shown in a unit test.

**How it shows.** A revocation is answered 404, and its replica later drops the entry. The rescue repeats it on the token that has that name in the surviving history, if that was created no later by the cluster time.
While that time stands still, this includes a token that was created afterwards.

**Cause.** The name is looked up only when the entry is applied, and a rescue sees entries but not their outcomes.

**Tried.** If the leader refuses an unknown name before it logs anything, the test passes, and so do the other unit tests of tokens. There was no time to run the whole simulation with that, so it is not in.

**What that would leave.** An entry that an earlier release logged can still be rescued so. By reading, so can the loser of two operators' simultaneous revocations of each other, which is refused only when it is applied. No fix was tried for either.

**Test.** `TokenTableTest.aRevocationThatFoundNoTokenIsNotMadeAgain`, marked `@KnownIssue`.

**Tried.** Refusing an unknown name before anything is logged passes the test. It was left out, because a deposed leader could then answer 404 for a token that exists. It needs a read barrier first.
