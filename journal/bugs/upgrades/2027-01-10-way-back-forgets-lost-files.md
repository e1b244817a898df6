# After a spell on 0.4.0, a restore left out files that no bucket had

**Found by** the independent check of the fixes to time and offloading, made by a model. [The fix that brought it in](../cold-storage/2027-01-09-many-lost-files-stop-offloading.md) suspected it.

**The promise.** There is a way back until `upgrade finish`. Backups and restores still take a file that offloading did without, "and name it if not" ([retention](../../../docs/retention.md)).

**How it showed.** Before the upgrade was finished, all replicas lost 25 files of one day, which a backup had. The day was offloaded without them. The nodes went back to 0.4.0, and forward again.
A restore from a new snapshot then left five of the files out, named none of them, and exited with 0. The day could not be exported. The backup's folder still held all 25.
It showed once on three nodes and once on one. Without the way back, on one node, all 25 were restored.

**Cause.** The day's manifest stands for its files in the list of lost ones. The scrub of a 0.4.0 control leader replaces that entry with the first 20 files, so the others count as offloaded.

**Fix.** Until `upgrade finish`, offloading waits for a file that all replicas have lost, as 0.4.0 does (`FormatGate.OFFLOAD_PAST_LOST`). `status` names the file and both ways out.

Waiting only when the list is full, as the check proposed, lost by reading. The backups and restores of 0.4.0 don't look at the list, so they would leave out even one such file.

**Cost.** One lost file holds up offloading until the finish, which needs no file.

**The same mistake elsewhere.** The other changes to offloading were read, but not run, against 0.4.0. It never asks for the manifests in the buckets, which have folders of their own. Any other entry that
it cuts from the list is of a file that both buckets once had, and its scrub meets that again. A mend's smaller entries have the same format.

**Test.** `UnfinishedUpgradeTest.offloadingGoesOnWithoutALostFileOnlyAfterTheFinish`, seen failing with the gate open. The check's script counted on offloading before the finish, so it was changed to
see the wait, go back and forward, and then finish. On one real node the day was then offloaded, and the restore brought all 25 files, also with `--control`.
