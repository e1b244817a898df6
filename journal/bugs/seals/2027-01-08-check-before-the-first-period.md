# A replica asked for the seal of a period before the first

**Found by** `WrongStateTest`, in 2 of 3,840 runs (`CLICK_CHECKPOINT`, seed 40093, on a leader and on a follower).

**How it showed.** A click replica started from a checkpoint with a flipped bit, and asked for a seal. The control shard failed on that request with a `NoSuchElementException`.

**Cause.** The next period to check was raised only to the oldest that can be checked, which in a young cluster lies before its first.

**Fix.** It is raised to the first period too. The control shard still has no clear refusal for such a request.

**Test.** `DecisionChecksTest`, which fails without the fix. `WrongStateTest.aReplicaAsksForNoSealBeforeTheFirst` replays the seed, but its events have moved since.
