# A fifth node gives up a zone that the cluster survived (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** Four nodes in zones a, b, c and a survive the loss of any zone. `nodes add` of a fifth in zone a is not refused, though operations.md says so. It raises the replicas to 5, three of them in a, and
the loss of that zone then stops every shard. The command prints "but not of zone a" only after the change is made. With `nodes replicas 3` chosen first, the cluster survives.

**Cause.** `Tolerance.sacrificedZone` looks only at more than 5 replicas. The docs give that bound for a new cluster, and none for growth.

**Not fixed.** No fix has been tried, for lack of time.

**Test.** `MinorityTest.aFifthNodeThatMakesAZoneTooLargeNeedsAChoice`, expected to fail.
