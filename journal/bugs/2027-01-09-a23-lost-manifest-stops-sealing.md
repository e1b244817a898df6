# One lost manifest stopped sealing (fixed while the day's files are on the nodes)

A23. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** A manifest of the last 190 days was lost on all replicas, or in a restored backup. Clicks were taken, but no day whose recount read it was sealed.

**Cause.** Only the manifest lists its day's segments, and nothing made it again. A restore didn't even copy the files that it had named.

**Fix.** `DayRebuild` is the first step of a click replica's last resort. It finds the day's files by the segment numbers in their names, and checks each against the hash in its name.
It works out every line from the rows. The recounts' evidence that no other part names is added in the order of logging. The result is kept only if it has the size and checksum
that the checkpoint names, so no state changes and no format does. A restore lists the backup's folder for those files (`LostDays`).

That checksum has only 16 bits of force for a part of one block. So few choices of evidence are tried: all of it, its beginnings and its ends.

**Cost.** The replica reads the day's archive twice while it is stopped, and once more to check it. All replicas of the shard may do so at once, so its clicks wait. That was not timed on a full day.
A rebuild that fails on the checksum is repeated at each start. It also lists the whole folder, which `LayeringTest` forbade to all of a click shard's code, and now allows to this one class.

**Still open.** These stay as they were, and none has a test but the first:

- An archive file of that day is lost too.
- The day is offloaded, so no replica has its files. The buckets can be listed, so that could be built. Recounts read manifests for 190 days, and days leave after 64 at the earliest.
- The day's evidence was logged for two days, or out of order, or 0.2.0 listed only some of its segments.

**Tests.** `LostManifestTest`, and `LostOldFilesTest.aClusterThatIsRestoredWithoutARecentManifestSealsTheNextDay` on real nodes. That was an expected failure, and no longer waits for `status` to name the manifest.
