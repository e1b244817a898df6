# After a restore, the seals of lost days named no gap (K108)

**Found by** the independent check of backups and buckets, made by a model.

**How it showed.** A cluster was restored from a snapshot of two days before. A day that the old cluster had invoiced with 100 clicks was sealed with none and `"gaps": []`.
`verify` told of no restore, and `superseded_periods` left the day out.

**Cause.** A gap ended at the cluster time of its acceptance, "by when the old cluster had stopped". Since 0.4.0 a restored cluster's time starts at the snapshot's, so that was seconds after the gap began.

**Fix.** The control leader logs the later of the cluster time and its wall clock, which it trusts only if a majority's agree. Before the acceptance, `gap` goes by the majority's wall clock.
The entry's shape is the same, and replicas only copy the time, so no format changes.

**Costs.** If all machines' clocks are ahead at the acceptance, later seals name a gap that didn't reach them. A gap that 0.4.0 accepted keeps its short end: nothing has recorded the true one.

**Test.** `BucketTest` reads `superseded_periods` before and after the acceptance, 40 h after the snapshot. The check's script, which also reads the seal and `verify`, passes with and without its control.
