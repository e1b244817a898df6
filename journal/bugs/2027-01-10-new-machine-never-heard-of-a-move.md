# A new machine voted with the disk that a moved node had left (open)

**Found by** the independent check of reboots and bad blocks, made by a model. [The fix for moves](2027-01-09-k90-earlier-host-proved-an-old-copy.md) had suspected it. The manual said that such a loss takes `nodes trust`.

**The promise.** An old disk neither votes nor answers until it has caught up.

**How it showed.** Node 2 moved from host X to host Y, and both others proved it. Node 3's machine was then replaced by one that could not reach Y. That joined through node 1, and stopped.
Nodes 1 and 2 confirmed 100 clicks. With node 1 away, node 2 started on X within 5 minutes, from the folders that it had left there, and served with node 3.
Of 200 confirmed clicks 100 were counted. Node 1 set the others aside when it returned.

It showed in three runs of three that got so far. In a fourth the new machine never got ready, probably because node 2 kept a lead. With the link whole, the two waited for node 1 and all 200 were counted, in one run.

**Cause.** `Doubt.joinIfKnown` makes sure once that every quorum has a node with a mark of the new run. A voter that joins later gets marks only from the moved node itself, in `Vouching.attest`.

**A fix to try.** Let the leader give a newcomer its marks of the other voters before that votes. It needs a new message.

**Test.** `PutBackTest.aNewMachineKnowsOfAMoveThatItNeverSaw`, marked as a known issue. Its schedule failed for that reason with each of 50 seeds, and passed with all 50 when the link was left whole.
The script is `known-issues/operator/new_machine_never_heard_of_a_move.py` in the system tests' resources.
