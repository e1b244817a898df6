# A follower told of no mend for a wrong verdict run

**Found by** `WrongStateTest`, in 5 of 3,840 runs on 0.4.0, whose seeds were not kept.

**How it showed again.** At 483bcf3a, in 3 of 200 runs of `VERDICT_RUN follower`: seeds 93000066, 93000070 and 93000142. The audit of the end passed in each. 120 other runs there passed, as did 400 on this release, and 320 of all kinds.

**Cause.** The test was wrong. In each trace the follower wrote the wrong run, and within 1.5 s began to only store, as the third replica does after a start. It then copied the others' checkpoint in place of its own state.
The run was never compared, so there was no mend to tell of.

**Fix.** In schedules without other faults, the value then strikes anew, on a replica that computes. The demand is the same, and the three seeds meet it at 483bcf3a.

**Left as it is.** Amid faults the demand is waived if the replica started again, and a mend's own replay counts as that. So those runs mostly check only the outcome.
