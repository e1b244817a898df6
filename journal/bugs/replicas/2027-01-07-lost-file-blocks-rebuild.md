# One file that was lost everywhere kept a new replica from starting (K11)

**Found by** the independent check of clocks and placement, made by a model.

**How it showed.** An old archive file had rotted on two replicas, and the third disk was replaced. The new replica never started, so the next crash stopped the shard.

**Cause.** A copy of a checkpoint was installed only if it was whole, while a replica may start from its own with files lacking.

**Fix.** A copy that lacks files is installed if all of these hold:

| condition | why |
|---|---|
| The replica can't go on from its own state | Else it might trade one lost file for another |
| Every replica in reach said that it has no sound copy | A timeout or a passing error says nothing |
| Every checkpoint in reach still needs the file, when asked again | Else the source had merely retired it, or another checkpoint does without |
| Every other voter said so, or 10 minutes have passed | One that is away may have it, but may also be dead for good |

The replica then votes and is ready. `status` names the file and says no, and the replica fetches the file once any other has it.

**What it gives up.** "In place only with all its files" and "a lost file blocks nothing" contradict each other here. A move now ends although such a file is lacking, on the old replicas
as on the new. If the voter that has the only copy is away for over 10 minutes and is being removed, its copy goes with its folder, or stays in its cold folder.

**What the fix broke**, found by the independent check of the fixes, made by a model. While a shared cold disk was away, every source said "no copy". So all replicas could move to new machines,
and the links went with the old ones. A source now says that it has a link. A replica that is no voter yet waits for that, as before the fix. One that only replaces an emptied disk goes on, since nothing is dropped for it.

**Tests.** `noReplicaMovesWhileTheColdDiskIsAway`, `AbsentFilesTest.aNewReplicaServesWithoutAFile…` and `aNewReplicaWaitsForAVoter…`.
