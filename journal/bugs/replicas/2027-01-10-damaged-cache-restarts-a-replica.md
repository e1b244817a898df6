# A damaged index of histories restarted its replica

**How it showed.** [A check that spoiled `histories-index-*.cache`](../../measurements/2027-01-10-check-of-files-maps-and-columns.md#what-was-found) saw 44 files built again, and one restart of under 2 s.

**Cause.** Lookups caught the damage themselves. But a build that merged the file failed with it, and `RunIndex` dealt with that only afterwards. By then the loop had made the file a suspect,
as it does for any failed work, and a suspect that no checkpoint names restarts the replica.

**Fix.** The build catches the damage within its task. Ignoring every suspect `*.cache` was the other option. But a restart that deletes the file is the right last resort for an owner that misses a case.

**Test.** `RunIndexTest.aBuildThatMergesADamagedIndexFileDoesNotFail`. The property test had met this case all along, on a loop that ignored failed work.
