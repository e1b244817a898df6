# A node that missed a change of the nodes (K7)

**Found by** the independent check of disks and membership, made by a model (`stale_roster.py`). The lead on the failed save came from reading.

**How it showed.** Node 1 was down while node 4 took node 3's place. Node 2 then crashed and node 1 came back. Nodes 1 and 4 were a sound majority,
and served nothing, for good.

**Cause.** Rosters were only pulled, from the nodes in one's own roster, and pushed only by the control leader. Node 1 had no address for node 4.
The simulation let any node send to any other, and had no nodes but the founders.

**Fix.** Each turn of `RosterCopy` now offers as well as asks, with the message that the leader already used, so nodes of the last release take it.

That is enough only if the newer node really has the newer roster. Three more holes of that kind are closed:

- A failed save was logged and forgotten, so a restart went back to the older roster. It is now tried again every 2 s.
- A new machine could vote before it had saved any roster. It now starts no replica until it has.
- A new machine begins with version 0, and took the first roster that it met, even a stale node's that lacks its own address. It now refuses one that predates it.

So every voter holds a roster that names it, and the newest roster of a majority names all of that majority.

**What remains.** Two nodes that both *move* to other addresses, each while the other is down, know only each other's old address until a third is up. The same holds
for an added node whose roster file is damaged, if no node that knows it is up. Curing those needs the caller's address in the greeting, which the last release would refuse.

**Cost.** One roster every 2 s from each node, a few kilobytes with 100 shards, and none until the nodes have first changed.

**Tests.** In the simulation, `MembershipTest.aNodeThatMissedASwapServesWithTheNewNode` and `aNewNodeThatCouldNotSaveItsRosterAtFirstStillKnowsItAfterARestart`, and
the schedules of membership. A simulated node now reaches only the nodes in its roster.
