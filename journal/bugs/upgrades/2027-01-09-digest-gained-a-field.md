# A digest gained a field, and a node could not upgrade beside 0.3.0

`RollingUpgradeTest` failed once backfill was merged. The first upgraded node gave up its click replicas again and again, because `ids-0000000000.locator` "differs from a majority's".
The files had the same bytes on all nodes, so the first guess, a changed locator, was wrong.

The digest of a locator packed the segment's whole `SegmentInfo`, and backfill had given that record one more field. A null takes room when packed, so the two releases
made different digests of equal states. The field is now marked `@Since(3)`, which leaves it out while it is null. No release had the bug.

A first fix gave the digest a record of its own, and failed the same test: it named a field differently, and names are packed too.
