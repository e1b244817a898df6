# Two demands of `WrongStateTest` that a sound system could not meet

**Found by** the simulation, at 885922f9. In all four runs the audit of the end passed, and only the demand that the mend is told failed. The traces show that the test was wrong.

| runs | what happened | now |
|---|---|---|
| `ARCHIVE_FILE leader seed 80` | The leader wrote a waiting segment wrongly to save memory, and 22 ms later wrote it again, rightly, for the listing. No check had read the first file, so there was nothing to tell | The fault strikes each write of that file, until the replica tells of a mend or starts again. The demand is the same, and that seed now meets it |
| `VERDICT_RUN leader` seeds 1094 and 1102, `DISGUISED_VERDICT_RUN leader seed 1102` | The leader's next batch was [contradicted](../replicas/2027-01-07-believed-leader.md) before its wrong run was compared. It replayed, wrote the run again, and told of a `batch`. The test's list of kinds is older than that check | For these two wrong values, a mend of `batch` on the same replica counts, as one of `memory` or `checkpoint` does |
