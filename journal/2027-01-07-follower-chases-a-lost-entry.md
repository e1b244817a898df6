# After a fork, a follower that has every entry may stay not ready (open)

**Found by** `LostSealTest` with 90 schedules: 1 of its 180 runs. It was not tried on a cluster.

**How it shows.** The control shard goes on from a shorter history. A follower logs that it "has fallen behind its leader". It then has all four of the new leader's entries, and its node is still not ready after 90 s. The other two are.

**Cause.** By reading, `Laggards.Chase` keeps the index that a leader had applied as its goal until the follower reaches it. The lost history had reached entry 7, and an idle control shard may not get that far again for long.

**Why it stays.** No fix was tried. The goal should never be above the present leader's index. By the same reading, a restart of the node ends it.

**Test.** `LostSealTest.aFollowerDoesNotWaitForAnEntryOfTheLostHistory` is expected to fail. It rests on one schedule, so it may also pass.
