# A shard stalled for the vote of a log that was set aside (H3)

**Found by** reasoning, in [the checks of consensus](../../decisions/2027-01-06-consensus-checks.md). A script in the simulation showed it at the first try.

**How it showed.** A node's log was unreadable, and a newcomer took its place. The node was cut off just before it would have heard that the newcomer votes. The old log became readable, and took its place again. Then the
leader died. The two that were left were a majority and never elected anybody, since one asked for the newcomer's vote and the other ran the old log.

**Fix.** A log that has heard no leader for 3 s notices pre-votes that are meant for another log of its node. If that one is among those set aside, and sound and believed, the two change places. Neither forgets anything, so this is
as safe as a restart. If the newcomer then waits in vain, it gives way again as before, so each gets its turn.

**What remains.** While a joint change names both, and another voter is lost, no node can run the two at once.

**Test.** `RecoveryTest.aNewcomerThatGaveWayToItsOldLogComesBackWhenItsVoteIsNeeded`, which failed before.
