# One lost manifest stopped sealing (fixed unless its day has lost another file)

A23. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** A manifest of the last 190 days was lost on all replicas, or in a restored backup. Clicks were taken, but no day whose recount read it was sealed.

**Cause.** Only the manifest lists its day's segments, and nothing made it again. A restore didn't even copy the files that it had named.

**Fix.** `DayRebuild` is the first step of a click replica's last resort. It finds the day's files by the segment numbers in their names, and checks each against the hash in its name.
It works out every line from the rows. The recounts' evidence that no other part names is added in the order of logging. The result is kept only if it has the size and checksum
that the checkpoint names, so no state changes and no format does. A restore lists the backup's folder for those files (`LostDays`).

That checksum has only 16 bits of force for a part of one block. So few choices of evidence are tried: all of it, its beginnings and its ends.

**Cost.** The replica reads the day's archive twice while it is stopped, and once more to check it. All replicas of the shard may do so at once, so its clicks wait. That was not timed on a full day.
A rebuild that fails on the checksum is repeated at each start. It also lists the whole folder, which `LayeringTest` forbade to all of a click shard's code, and now allows to this one class.

**An offloaded day.** No replica has its files, so its manifest could not be made again. Offloading now puts the manifest into both buckets too, and `FileCopier` takes it from there if no replica or related shard gives it.
The scrub adds the manifests of days that 0.4.0 offloaded, in its next pass, which begins within 30 days. Until then they have no such copy.
Each shard has its own folder for them. In the shared one, two shards' manifests of a day could have had one size and checksum, and so one receipt.
A rebuild from the buckets lost by reasoning: it would list years of objects, and download a day to each stopped replica.

**A manifest that vanished from running replicas.** Nothing noticed that until a reader or the scrubber came to it, which can take days, and a growth waited meanwhile. The scan for absent files looked only at the first file
that a manifest names, and an absent file was only asked for, never rebuilt. Now the scan looks at the manifest too, and one that nobody gives gets the one restart that a damaged file gets.
The first try changed only the second of these, and its test still failed.

**Still open.** A manifest that is not in the buckets can't be made again in these cases. A recount that reads it waits, and so does a growth until the day is 260 days behind the seals.

- An archive file of that day is lost too. The line of that file held its hash, digest and range of event times, and nothing else has them, so the checkpoint's checksum can't be met. A manifest with a hole would be a new format,
  for the seal and `verify` too. A child that did without the manifest would have none of that day's files, and [doing without less](../membership/2027-01-09-growth-past-lost-file-stops-seals.md) has stopped sealing before.
  `InheritedFilesTest.norDoesOneThatCannotBeMadeAgain` is expected to fail for the growth, and `LostManifestTest.theArchiveIsListedThoughADayHasLostItsManifestAndAnotherFile` for the list that a recount reads.
- The day's evidence was logged for two days, or out of order, or 0.2.0 listed only some of its segments. That has no test.

**Tests.** `LostManifestTest`, and `LostOldFilesTest.aClusterThatIsRestoredWithoutARecentManifestSealsTheNextDay` on real nodes. That was an expected failure, and no longer waits for `status` to name the manifest.
`OffloadSimulationTest.aManifestThatAllReplicasLoseComesBackFromTheBuckets`, `soDoesOneThatARestoredBackupLacked` and `InheritedFilesTest.aManifestThatAllRunningReplicasLoseIsMadeAgainAtOnceAndHoldsUpNoGrowth` were each seen failing without the fix.
Once, with a step added to `OffloadTest` for the purpose, three nodes with two MinIO servers lost an offloaded day's manifest. It was back in about 1 s, both while they ran and across a restart.
