# After a restore, an entry's id can name other figures

**Found by** the independent check of the core, made by a model.

**How it showed.** A backup was taken under load, and restored. Entries that the feed had given up to 6 s before the backup's printed time had other figures under the same `entry_id`, or were absent. No click was lost, and no bill was wrong.
A reader that kept the old cluster's entries, and skipped the ids that it knew, would end with wrong totals.

**Cause.** The ledger's checkpoints are taken before the click shards', and the printed time is of the latter. What lay between is published again, and cut differently.

**Why the code stays.** In the other order the ledger would rest on clicks that the snapshot lacks. An earlier printed time would cure only those seconds: the restored cluster can't know which revisions the lost one gave out after the snapshot, so it uses their numbers again in any case.
It is another cluster, and already refuses the old one's cursors.

**What changed.** The manual promised "the same ledger" with no limit. It now says that ids hold within one cluster, and to read the feed anew. There is no test of the opposite, since no code can give it.
