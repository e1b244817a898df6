# After a true `nodes trust`, writes that were cut short looked lost

**Found by** the review of what 0.4.0 admits (A16).

**How it showed.** An outage cut a write short, and an operator rightly vouched for a disk. The write was then listed just like confirmed rows that the shard had lost, and `status` failed until a resend.

**Why no exact fix exists.** Take nodes A, B and C. A leads and syncs a write, and all lose power. B and C go on by an operator's word for B, and A returns later.

1. The write never reached B, and nobody confirmed it. The word is true.
2. B synced it, A confirmed it to the sender, and B was then put back to the moment before. The word is false.

A's answer needs no further write, and its marks of B are synced only once a second. So all three disks can hold the same bytes in both cases, and only the sender knows which it was.
A note of the commit, synced before each answer, would add a sync to every confirmation, and help only where the leader is the one that returns. If a follower alone still has the write, it has no note.
Waiting for every replica's note would stop the shard whenever one node is down.
A node must therefore report both cases or neither. Reporting costs one harmless resend; silence can lose a confirmed click.

**Change.** The list now tells the two kinds of folder apart. One with no proof of a commit says "nothing need be lost: these rows may never have been confirmed, as when an outage cuts a write short". It is still listed, and `status` still fails.

**Test.** `LostControlHistoryTest.creditsAreEnteredOnceWhenAnOperatorSendsThemAgain` demands those words for rows that only a log has, and their absence where a checkpoint proves the loss.

`UnreadableHistoryTest.itIsNotListedAfterATrueWord` runs the first of the two cases, and is expected to fail. It did so for that reason on 200 seeds.
