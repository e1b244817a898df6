# A change of the nodes gave up a zone that the cluster survived

**Found by** the independent check of the fixes, made by a model. An independent reading added that the manual of 62b83da had promised any minority of zones, and no longer did.

**How it showed.** Four nodes in zones a, b, c and a survive the loss of any zone. A fifth in zone a raised the replicas to 5, three of them in a, and nothing refused it. A removal or a change of zone could do the same.
Seven nodes in zones of 2, 2, 1, 1 and 1 survived two of their five zones at 62b83da, and only one with the new default.

**Cause.** The check looked only at one zone, at more than 5 replicas, and at changes that raise them.

**Fix.** `Tolerance.sacrificedZones` asks whether any minority of the zones holds half of the replicas. Creation, and every change of the nodes or their zones, is refused then until a number is chosen.
So the default survives any minority of nodes and any minority of zones, and the manual promises both.

**Why a refusal.** Any minority of the nodes takes a replica on all nodes but one at most. If a minority of the zones then holds half of them, both can't be had, and only the operator knows which matters.

**What is not refused.** A drain, which is no worse than that node's being down. A change to a cluster that has given up zones already, since it may be evening them out. And the removal of the third zone's last node: two zones have no minority.

**Cost.** `init` needs `--set replicas=N` for five or six nodes in three zones of which two have one node each. 62b83da took those without a word.

**Tests.** `MinorityTest.aFifthNodeThatMakesAZoneTooLargeNeedsAChoice`, which failed before. In `SizingTest`, `soDoesARemovalOrAChangeOfZone`, and two with seeded random zones. One of them also checks that no number would have served a cluster that is refused.
