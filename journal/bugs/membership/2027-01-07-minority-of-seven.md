# From seven nodes on, a minority stopped shards (K71)

**Found by** the independent checks of histories and of clocks, made by a model (`known_l1_minority_of_seven.py`, `zone_minority.py`).

**How it showed.** Three of seven nodes were killed, and a shard stopped. With zones of five, one and one nodes, the loss of the large zone did the same, and nothing had warned of it.

**Cause.** A shard had five replicas at most by default, and `nodes add` never raised the number.

**Fix.** The default is now the fewest replicas that survive any minority: 7 for seven or eight nodes, and 9 for nine or ten. From eleven nodes on, creation demands a choice. `nodes add`
raises the replicas as the cluster grows, unless the operator has chosen a number. `init` and `status` say how many nodes may be lost and which zones may not, and `status` gives the command that
raises it, so an existing cluster is told after the upgrade.

**The first raise was in the command,** so that a program that adds a node over HTTP in order to remove another would not be refused. The independent check of the fixes, made by a model, found what that missed: drain, add and resume left five
nodes with three replicas, a cluster grown from one node kept one, growth skipped the check of zones, and after adding a node in place of a dead one, the dead one could not be removed. Now every change of the roster goes through `Sizing`, and
a removal undoes a raise. Dead nodes still count, since they may come back. The roster notes whether the number was chosen, which needs format version 2.

**Zones.** The manual once promised any minority of zones. That was never so: five replicas in seven zones fall with three of them, and two of five zones may hold four of seven nodes. `status` now says how many zones may go, and [a later fix](2027-01-07-fifth-node-gives-up-a-zone.md) made the promise true.

**The large zone has no fix.** To serve without zone a, the nodes b and c must be a quorum. To serve without any three nodes, four nodes of a must be one. Those two have no node in common, so both could
confirm different histories. From seven nodes on, where the default has changed, creation therefore refuses such zones until `replicas` is set, and explains both choices. `zone_minority.py` assumes that `init`
accepts them, and now stops there; with `replicas=3` added, it passes. Its expected failure in `MinorityTest` became a test of that refusal and of what is said for each choice. Growth is refused likewise.

**What remains.** Past ten nodes, no setting survives any minority.

**Cost.** By default nearly every node holds all the data: 7 copies in place of 5 on seven nodes, 9 on nine, and 5 in place of 3 on a cluster grown to five. A leader sends to as many more followers. That was not timed. After growing to five,
draining a node needs `nodes replicas 3` first.

**Tests.** `MinorityTest`, `SizingTest`, and the system test `MembershipTest`, in which the fifth node comes while the fourth is drained.
