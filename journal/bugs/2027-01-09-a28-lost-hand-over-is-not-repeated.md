# A shard that loses a hand-over's history refuses the moved ids (open)

A28. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It takes a loss of history that the promises exclude. No day is sealed afterwards. The review did not run it.

**Cause.** Nothing logs the hand-over's steps again. The refusal itself is deliberate, and keeps the bills right.

**The suggested fix doesn't work,** by a reading of the code; nothing was built. It was to let the control shard repeat the steps for a shard that is behind the map.

- A second fence gives another `Birth`, with another stamp, position and batch. The map, the child, the ledger shards and any seal since have the first, and the sealer demands that all agree.
- A parent that took the first birth as given would be worse. If it has also lost rows from before the fence, the child has them as inherited, and so calls their repeats duplicates. But only the shard that stored a row counts it.
  Those clicks would never be billed, and `set-aside resend` would call them known.
- A child that has lost its opening needs the seed, which the parent has dropped at the release.

**What might work.** The parent could take the child's inherited archive up to the birth in place of its own, and then set aside what it has stored since. That is a new kind of recovery, and there was no time to build and check it.

**Expected to fail:** `HandOverTest.daysSealAfterAParentHasLostItsFence`. It makes the parent forget its fence, and loses no rows.
