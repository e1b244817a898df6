# A gap's replay lost a void that had no event time

**Found by** the independent check of the fixes for time after a restore, made by a model.

**Promise broken.** A recovery that follows the manual bills each click as the old cluster did: the senders repeat their clicks, verdicts and credits (`docs/backup.md`, "The gap").

**How it showed.** An hour after the snapshot, a fraud job voids two clicks by their ids alone: a new one, and then one that is 21 h old. Both are accepted.
The snapshot is restored 14 h after it was taken, and the gap is replayed in the manual's steps. The first void gets `retry`, since its click can't be sent yet, and the second waits behind it.
After a step of 12 h the second got `retry`, and once the time had caught up, 200 and `pending`. Its click was billed. With a click that was 3 h old, both voids took effect.

**Cause.** A void with no time looks for its click within 24 h 5 min of its own stamp. A step or leap gives it a later stamp than the first time, so it reaches that much less far back.

**No exact fix exists.** The first stamp is lost with the old cluster, and the sender's repeat doesn't carry it. Had the same void first come 5 h later, it would have found no click, and the old cluster would have
billed it. The snapshot and the replay are the same in both cases. So the suggested fix, to reach back from the snapshot's time, guesses. It would also store the void with a time that it
didn't give, which makes its own repeat a `conflict`.

**Fix.** Until the gap is accepted, `GapVoids` searches for each void that has neither a time nor a click. If its id has a valid attempt that was within reach at some time since the snapshot, the void is
rejected as `ambiguous` and not stored, so the same `verdict_id` works with the click's `event_time`. That is answered at once, also while the time lags, so it no longer holds up what is behind it.
The status is an old one, so no format changes, and the fix holds before an upgrade is finished.

That first fix left out the voids that do find a click, which was [a further bug](2027-01-09-replayed-void-takes-other-click.md).

**Cost.** While a gap is open, such voids read the index. A node asks at each start whether the gap is accepted, and until it hears, it rejects a void with no time whose id has an attempt of over a day ago.

**What remains.** A sender that repeats a void after the gap is accepted gets `pending`.

**Tests.** `GapVoidsTest`, and `WriteAnswerTest` for the words. The check's script dropped any item that got 200. With a sender that adds the time when it is told to, it passes with and without its trigger, and is deleted.
