# Three wrong values around verdict runs are not mended cleanly

Superseded by [Replicas are compared by one rule](../../decisions/comparing-replicas.md).

**Found by** 4 of 3,840 runs of `WrongStateTest` with `-Dwrong.seed=88000000 -Dwrong.schedules=120`. The 3,840 from seed 0 pass. All are open, and none has been shown on the real programs.

| case | how it showed | test |
|---|---|---|
| `DISGUISED_VERDICT_RUN follower seed 88000095` | `HistoryCodec` meets an index out of bounds, and the replica fails | `aWrongVerdictRunFailsNoReplicaThatReadsIt` |
| `DISGUISED_VERDICT_RUN follower seed 88000117` | The heap, which holds the simulated disk, runs out while a file is written | None, as it would exhaust the tests' heap |
| `CLICK_CHECKPOINT leader seed 88000030`, and its follower | `histories-0-0.run` is written again with other bytes, though the stored checkpoint names it | `aWrongCheckpointOverwritesNoVerdictRun` |

**Causes.** Only guessed. In the first two the run is probably read before its second checksum has been compared. In the third the wrong value is probably the number that names the next run.

**No fix was tried.** Each run ends at its first violation, so it is not known whether the replica would have been mended and the bills right.
