# After a restore, an entry's id could name other figures

A12. **Found by** the independent check of the core, made by a model.

**How it showed.** A backup was taken under load, and restored. Entries that the feed had given up to 6 s before the backup's printed time had other figures under the same `entry_id`, or were absent. No click was lost, and no bill was wrong.
A reader that kept the old cluster's entries, and skipped the ids that it knew, ended with wrong totals and could not see why.

**Cause.** An id was the window and the revision's number. A restored cluster can't know which numbers the lost one gave out after the snapshot, so it uses them again.
The ledger's checkpoints are also taken before the click shards', so what lay between is published again, and cut differently.

**Fix.** A restore notes in the new cluster's `ClusterSpec` its series and each ledger shard's last publish. The id of an entry of a later publish ends in that series. The list of such notes goes into every backup,
so an entry keeps its id through any number of restores. No entry stores its id, so nothing stored changes. The explanation of a lost entry's id is 404, where it explained the other entry.

| option | verdict |
|---|---|
| Say in the manual that ids hold within one cluster | 0.4.0 did. It is a weaker promise |
| The series in every id | All stored ids would change at the upgrade, and again at each restore |
| A hash of the figures in each new id | It would cover a lost history too, but changes the form of ids in every cluster, and needs a logged start |
| Skip a million revisions at a restore | Revisions are promised to have no gaps |
| Go by `recorded_at` | A manual clock stands still, and so does a restored one until `found` |
| **The series, for publishes after the snapshot's** | Chosen |

**What has no fix.** The restored cluster can't reverse entries of which no copy reached it. So a reader must still drop those, as the manual has always said, and the refusal of its cursor tells it when.
One that adds up the deltas of both clusters now counts the replayed clicks twice, where it used to miss some. The ids tell it exactly what to drop: those that the new feed lacks.
Revision numbers are still used again. So are ids after a shard has lost its history, which is beyond the promises, and in a cluster that 0.4.0 restored, whose ids must not change.

**Cost.** Such ids are nine characters longer. 0.4.0's manual never stated their form, and its commands read only the first number.

**Tests.** `BackupAndRestoreTest.theRestoredClusterHasTheSamePastAndSealsExactlyOnceItsGapIsAccepted` compares both clusters' entries on real nodes, and failed without the note. `LedgerEntryTest` has two restores in a row.
