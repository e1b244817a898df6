# After a spell on 0.4.0, a restore leaves out files that no bucket has (open)

**Found by** the independent check of the fixes to time and offloading, made by a model. [The fix that brought it in](2027-01-09-many-lost-files-stop-offloading.md) suspected it.

**The promise.** There is a way back until `upgrade finish`. Backups and restores still take a file that offloading did without, "and name it if not" ([retention](../../docs/retention.md)).

**How it showed.** Before the upgrade was finished, all replicas lost 25 files of one day, which a backup had. The day was offloaded without them. The nodes went back to 0.4.0, and forward again.
A restore from a new snapshot then left five of the files out, named none of them, and exited with 0. The day could not be exported. The backup's folder still held all 25.
It showed once on three nodes and once on one. Without the way back, on one node, all 25 were restored.

**Cause.** The day's manifest stands for its files in the list of lost ones. The scrub of a 0.4.0 control leader replaces that entry with the first 20 files, so the others count as offloaded.

**A fix to try.** Until the upgrade is finished, let offloading wait rather than log a list that 0.4.0 would shorten.

**Test.** It has no `@KnownIssue` test. The script is `known-issues/operator/way_back_forgets_lost_files.py`.
