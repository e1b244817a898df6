# A digest gained a field, and a node could not upgrade beside 0.3.0

`RollingUpgradeTest` failed once backfill was merged. The first upgraded node gave up its click replicas again and again, because `ids-0000000000.locator` "differs from a majority's".
The files had the same bytes on all nodes, so the first guess, a changed locator, was wrong.

The digest of a locator packed the segment's whole `SegmentInfo`, and backfill had given that record one more field. A null takes room when packed, so the two releases
made different digests of equal states. The digest now packs a record of its own, which nothing else uses. The new field has a digest under another name, which only segments
with backfilled rows have. No release had the bug.
