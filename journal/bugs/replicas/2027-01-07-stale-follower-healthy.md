# `status` said healthy while a node stored nothing (K28)

**Found by** the independent check of histories, made by a model (`status_healthy_with_dead_replica.py`, also with `--firewall`).

**How it showed.** One of three nodes had a hung disk, or could open no connection to its peers. `status` said healthy, so the manual allowed a restart of the next node, which stopped the cluster.

**Cause.** A replica that had once caught up reported `serving` for ever.

**Fix.** `Laggards` takes it back. A follower that is behind its leader and stands still for 5 s, or is 30 s behind, reports that it doesn't serve. All that reads the
reports then follows with no change of format: `status`, `/health/ready`, the metrics, `nodes wait`, and the choice of replicas for recounts and backups.

**The wrong guess** was to compare applied indexes, as the find suggested. A follower applies what a *majority* has committed, from memory, so one with a hung disk keeps up until 32 MiB
are on their way to it, which on a quiet shard is hours. So does one whose answers never arrive. What counts is the lower of its applied index and the commit index in the leader's
heartbeat, since that never passes what the leader knows this follower to have stored. The leader's own index comes from the nodes' heartbeats, also from one that can only be heard.

With no leader there is no judgement, so the survivors of an outage go on saying that they serve.

**A bug that the fix brought.** The independent check of these fixes, made by a model, grew a cluster twice in a row, and a sound node was not ready for 11 s. A replica that is dropped
soon after it came stays until its invitation runs out, and gets no entries. Only a leader that names this node as a voter now counts. `MembershipTest.aNodeStaysReadyWhenAReplicaLeavesItSoonAfterItCame` shows it.

**What remains.** A shard that writes nothing can't show a follower that would not store it. On the real clock every click shard writes twice a second.

**Cost.** A follower that is 30 s behind at saturation now makes its node not ready.

**Test.** `SickNodeTest.aFollowerThatStoresOrAppliesNothingIsNotReadyUntilItHasCaughtUp` in the simulation, for four kinds of sickness.
