# A gap's replay loses a void that has no event time (open)

**Found by** the independent check of the fixes for time after a restore, made by a model.

**Promise broken.** A recovery that follows the manual bills each click as the old cluster did: the senders repeat their clicks, verdicts and credits (`docs/backup.md`, "The gap").

**How it shows.** An hour after the snapshot, a fraud job voids two clicks by their ids alone: a new one, and then one that is 21 h old. Both are accepted.
The snapshot is restored 14 h after it was taken, and the gap is replayed in the manual's steps. The first void gets `retry`, since its click can't be sent yet, and the second waits behind it.
After a step of 12 h the second gets `retry`, and once the time has caught up, 200 and `pending`. Its click is billed. With a click that was 3 h old, both voids take effect.

**Cause.** A void with no time looks for its click within 24 h 5 min of its own stamp. A step gives it a stamp up to 12 h later than the first time, so it reaches that much less far back.
The steps are sized only for late clicks. By the code, the single leap after a younger snapshot does the same, as it did in 0.4.0. That was not run.

**Suggested fix.** Until the gap is accepted, let such a void reach back from the snapshot's time, and store it with the event time of the click that it found.
Until then, give repeated voids their `event_time`.

**Script.** `system-tests/src/test/resources/known-issues/operator/step_loses_replayed_void.py`.
