# A leader's wrong result can show before the recount corrects it (fixed in part)

A20. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code. It takes a planted wrong value, so it was shown only in the simulation.

**How it showed.** Two followers of a ledger shard stored the log but could not open their replicas. The leader got one bit of a cost wrong, and readers saw 250,002 for a click of 250,000. That entry changed later.
A test demanded that the wrong cost was shown.

**Cause.** `DigestTable.verify` let an output pass once every replica that served had had its say. With only the leader serving, that was at once. An objection counted as a say too, so a dispute that outlasted the replays was shown.

**Fix.** An unconfirmed output passes only if a majority, and every replica that serves, has made the same or has left it behind. [The decision](../../decisions/a-second-opinion.md) has the options and the cost.

**Still open.**

| error | test, marked as a known issue |
|---|---|
| The leader misses a duplicate. Followers take its lookups from the log, and [repeating them failed](2027-01-07-believed-leader.md) | `BelievedLeaderTest.norIsItShown` |
| The leader sums a batch wrongly. Followers compare the changes before they are summed. No fix was tried | `aLeadersWrongSumOfABatchIsNotShown` |
| All replicas forget a void. The wrong figure can't be avoided, but its going below zero could | `norDoesOneThatAllReplicasForget` |
| The leader errs in replaying entries that all others have left behind, or delivers a batch from a checkpoint. No fix was tried | `DigestTableTest.anOutputIsNotShownUncomparedThoughAllOthersHaveStartedPastIt`; none for the checkpoint |

**Tests.** `BelievedLeaderTest.aWrongEntryOfTheOnlyReplicaThatServesIsNeverShown` and `whileFollowersApplyNothingAClickIsConfirmedAndShowsOnceTheyGoOn` fail without the fix. They replace the two that demanded
that a lone leader's result is shown. `withAnyOneNodeDownAClickIsConfirmedAndShown` guards availability, and `DigestTableTest` has the rule.

067d5ecf had turned the first and third tests of the table into tests of the bill alone. Both are back. The tests of the bill stay, and now also demand that what was read stays, and that one entry corrects it.

**Two tests rested on timing.** The fix moves the later events of a seed. `SpreadingStateTest.aWrongCheckpointIsNotStoredThoughTheNextMakesItsClaimAnew` assumed that a follower
saves within 3 s, and `CrashAtEveryStepTest` that a merge is confirmed within twelve quick rounds. Each then failed for never reaching its case. Each now waits for that event, and demands what it did before.
