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

**What stays.** A locator with a wrong decision that is lost everywhere before the seal's check has mended it. The replay differs from it, and nothing tells that from a replay that errs, so it is still refused, and a void that needs it waits.
Taking it anyway was not tried: the check would then find nothing to mend, and rules that the wrong decision misled would not be reviewed. `LostEverywhereTest.aLocatorWithAWrongDecision…` is expected to fail.

**Tests.** `LostEverywhereTest`, whose two cases of locators fail without the fix, and `IndexRestorerTest.replacesLostMendedLocators…`, which does too.
