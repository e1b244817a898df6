# A mended locator that was lost on every replica was never made again (H8)

**Found by** reasoning, when mending was designed. The same row of the admitted limits named verdict runs. Both are now run in the simulation, with the real replicas.

**Verdict runs were already made again.** With the runs absent or flipped on all three nodes, running or stopped, each replica replays the archive. A repeated void is then a duplicate, retractions work, and the next
day seals with no correction. The shard waits for that replay, which covers up to 186 days and has not been timed at full size.

**How the locator showed.** A leader misjudges duplicates, the seal's check mends the locators, and those files are lost on all nodes. A void of one of those clicks was then never answered.

**Cause.** A replayed locator was kept only if it had the checkpoint's name and checksum. A mended one has another name, and keeps the moves of the leader that erred.

**Fix.** Its decisions are the recount's, and a replay comes to the same. So `IndexRestorer` writes the replay's under the next mended name, and the checkpoint names that, as it does a rebuilt run.
No replica makes a claim on a mended locator, and no format changes.

**An option that lost.** Taking the replay's moves too. A later segment may make the same move, from what the erring leader knew, and the second removal could take another id's entry with the same fingerprint out of the
table. Without moves an old entry only lingers until it expires, and a void finds its click by asking each segment.

**A wrong locator that is lost before its mend.** The replay differs from it, and nothing tells that from a replay that errs, so it was refused and a void that needed it was never answered. Now it is taken in the same way, if the checkpoint
says that the segment's period is still to be checked. The recount then vouches for the replay, as it would have for the lost file. A differing replay of a checked segment is still refused.

We had feared that the check would then find nothing to mend, and so not review the rules that the wrong decision misled. But what follows a mend depends on the locator's name, and the replay's has a mended one. That is from reading `DecisionChecks`: no test has a rule
run across such a loss.

**What stays.** A wrong locator of a period whose check was skipped or gave up is still refused. In a segment that is billed to two periods, of which one is checked, only the other's rows are compared with a recount again.

**Tests.** `LostEverywhereTest`, whose two cases of locators fail without the fix, and `IndexRestorerTest.replacesLostMendedLocators…`, which does too. For the locator that is not mended yet, `LostEverywhereTest.aLocatorWithAWrongDecision…` and
`theDayAfterSuchALoss…`, and `IndexRestorerTest.takesAReplayThatDiffers…`. All fail without that fix. It was not run on real nodes.
With it, 72 schedules of `WrongDecisionTest`, 300 new ones of `SimulationTest` and ten seeds of each of `WrongStateTest`'s wrong locators pass.
