# After a fork, a follower that had every entry stayed not ready

**Found by** `LostSealTest` with 90 schedules: 1 of its 180 runs. It was not tried on a cluster.

**How it showed.** The control shard went on from a shorter history. A follower logged that it "has fallen behind its leader". It then had all four of the new leader's entries, and its node was still not ready after 90 s.

**Cause.** `Laggards.Chase` kept the index that a leader had applied as its goal until the follower reached it. The lost history had reached entry 7, and an idle control shard may not get that far again for long.

**Fix.** The goal is never above the present leader's index.

**Tests.** `LaggardsTest`, and the schedule that showed it, `LostSealTest.aFollowerDoesNotWaitForAnEntryOfTheLostHistory`.
