# An offload bucket that loses objects looks healthy for a month (open)

A9. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Objects vanish while the bucket's mark stays. `status` passes until the next scrub reaches them. The review did not run it.

**Cause.** `OffloadService.look` reads only the mark, and `BucketScrub` rests 30 days between passes.

**Suggested fix,** not tried. Ask for a few random objects at each look, and scrub as soon as one is missing.

**Test.** None yet.
