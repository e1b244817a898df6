# `nodes replace` returned before the machine held anything (K6)

**Found by** the independent check of disks and membership, made by a model (`replace_returns_early.py`).

**How it showed.** Replacing a node that `nodes add` had made gave exit 0 and "ready, 3 replicas" while its disk was empty. An operator who goes on to the
next machine then destroys a second replica.

**Cause.** Two absences were read as good news. An empty node started only the replicas that it had *founded*, which for an added node is none, and a node with
no replicas is ready. And a shard was in place if its voters' node ids were the target, though one id stood for the dead machine.

**Fix.** Both ends, so that either would do:

- The node takes its shards from the roster. One for which it has no replica is reported as not serving until that shard's leader has been heard. If the leader
  lists the node as a voter the replica starts; if not, the shard is still to move here.
- `/v1/nodes` calls a shard in place only if each target node that is up serves it. A replica serves only after a leader has said that this very incarnation votes.
  So `nodes add`, `drain` and `remove` also wait until the moved replicas serve. A node that is down still doesn't keep `settled` false, as one must be able to remove another meanwhile.

On the way I found that `Peers` marked a node as up a moment before it noted the answer, so the dead machine's last heartbeat could count for its successor. The order is now the other way round.
No test forces that gap of microseconds.

My first version had a deadlock, which 1 of 3,000 schedules found: an invited replica won the lead within the second before its node looked again, and its own
report, the only leader's, was hidden by the doubt. Starting a replica now ends the doubt.

I did not start a replica for every target at once: the leader would call it unwanted until its turn to move came, and it would be deleted and made again.

**Cost.** An empty node is ready up to a second later.

**Tests.** `MembershipTest.anAddedNodeWithANewMachineIsNotReadyBeforeItServes` in the simulation, and `NodeRoutesTest`.
