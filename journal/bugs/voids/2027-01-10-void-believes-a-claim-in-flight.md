# A void missed a click in flight that the leader had taken for a duplicate

**Found by** `WrongLeaderTest`, seed 18, once other changes had reshuffled the seeds. The test makes the leader log a false duplicate. A void of that click, sent 5 ms after it,
was answered `pending` where the rules say `accepted`. No release has the bug, and it needs a wrong lookup first.

**Cause.** Every replica checks a logged duplicate as it applies the entry, and takes a false one for a click. But the void was looked up while that entry was in flight, and `UnstoredEntry`
believed its findings unchecked. So the leader sought the click in earlier rows, found none, and logged that. The click then counted, and the void waited for it in vain.

**Fix.** Before `EntryLookup` follows a duplicate in flight back to an earlier entry, it makes the check that the replicas will make: the row that is named must be a valid attempt with that id, within the horizon.
Only voids pay for it. Where lookups are right, nothing changes, so no seed moved.

A false claim on a live rolled segment still passes, here as on the followers, and the recount corrects it.

**Tests.** That seed, and `UnstoredEntryTest`, which compares each click in flight with the one that is then stored, under false claims.
