# A void that was replayed in a gap took the other click of a reused id

**Found by** the independent check of the fixes for voids, rules and senders, made by a model.

**Promise broken.** A recovery that follows the manual bills each click as the old cluster did (`docs/backup.md`, "The gap").

**How it showed.** An id has a click of advertiser 17, 20 h before the snapshot, and a new click of advertiser 18, 6 h after it. A fraud job voids the id once, with no `event_time`.
The snapshot is restored 14 h after it was taken, and the gap is replayed in the manual's steps. The void is answered `accepted` both times, and the wrong advertiser is billed.

| the void first came | and took the click of | in the replay it comes | and takes that of |
|---|---|---|---|
| 1 h after the snapshot | 17 | after a step of 12 h, since a void before it got `retry` | 18 |
| after the second click | 18 | before any step, while the second click is behind one that gets `retry` | 17 |

If the second click has an id of its own, both cases bill as the old cluster did.

**Cause.** It is the rest of [the void that lost its click](2027-01-09-step-loses-replayed-void.md). `GapVoids` and `Leader.requireNoBlindWait` looked only at voids that find no click.
One that found a click was stored, though its lost first stamp may have named another.

**Fix.** One rule covers both cases and the first bug. While the gap is open, a new void with no time is rejected as `ambiguous` if its id has a valid attempt that was within reach at the snapshot, and is
out of reach by the machines' clocks. Two clicks of an id are over a horizon apart, so without such an attempt only one can be meant. `retry` was the other choice for the second case,
but once the time had caught up the void would be rejected anyway. The rule also made the check for a step during the lookup needless.

**Cost.** It rejects voids that would have been right. If the snapshot is 14 h old, that is any with no time whose click was over 10 h old at the snapshot. Past 24 h it is most of them.

**Tests.** `GapVoidsTest.soIsOneWhoseIdHasHadAnotherClickSince` and `orMayHaveOneBeforeTheTimeHasCaughtUp`, which failed without the fix. The check's script passes in both cases, once its sender
gives the time of the click that it had meant, and is deleted.
