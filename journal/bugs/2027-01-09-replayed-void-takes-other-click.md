# A void that is replayed in a gap takes the other click of a reused id (open)

**Found by** the independent check of the fixes for voids, rules and senders, made by a model.

**Promise broken.** A recovery that follows the manual bills each click as the old cluster did (`docs/backup.md`, "The gap").

**How it shows.** An id has a click of advertiser 17, 20 h before the snapshot, and a new click of advertiser 18, 6 h after it. A fraud job voids the id once, with no `event_time`.
The snapshot is restored 14 h after it was taken, and the gap is replayed in the manual's steps. The void is answered `accepted` both times, and the wrong advertiser is billed.

| the void first came | and took the click of | in the replay it comes | and takes that of |
|---|---|---|---|
| 1 h after the snapshot | 17 | after a step of 12 h, since a void before it got `retry` | 18 |
| after the second click | 18 | before any step, while the second click is behind one that gets `retry` | 17 |

If the second click has an id of its own, both cases bill as the old cluster did.

**Cause.** It is the rest of [the void that lost its click](2027-01-09-step-loses-replayed-void.md). `GapVoids` and `Leader.requireNoBlindWait` look only at voids that find no click.
One that finds a click is stored, though its lost first stamp may have named another.

**Suggested fix,** not tried. For the first case, reject a void as `ambiguous` also if it found a click, and its id had another within reach since the snapshot.
In the second, the other click is not there yet. So only `retry` would help, for every void with no time whose click could be followed by a new one before the time has caught up.

**Script.** `system-tests/src/test/resources/known-issues/operator/replayed_void_takes_other_click.py`, with `--after` for the second case.

**Test.** `GapVoidsTest.soIsOneWhoseIdHasHadAnotherClickSince`, for the first case.
