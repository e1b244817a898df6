# `disk.reserve` was overrun when another replica was down (K12, M2)

**Found by** the independent check of disks and membership, made by a model (`reserve_ignored.py`). The check of the manual found M2.

**How it showed.** With node 3 down, clicks were confirmed until node 2 had no byte left. Then the shard had no majority, and the day didn't seal.

**Cause.** A voter had room unless its last letter said otherwise, so a silent one had room. And a node with a full disk opens its log again every few seconds,
and each new member claimed room until its first check.

**Fix.** Clicks are refused if a voter is at the reserve, and the others that *store entries* are no majority. That is the same test as for a change of voters,
so a node that is down, hung or still copying doesn't count. A member knows of its disk from its first letter.

The first half of the condition matters. "No majority has said that it has room" alone is also true for a moment after each election, and in every partition, and
would tell senders that disks are full when they are not.

**The manual** said in four places that one node at the reserve stops clicks. It doesn't, and shouldn't: one small disk of three would then stop the cluster,
where its loss would not. Those pages now say what happens.

The promise "at `disk.reserve` clicks are refused, and periods are still sealed" was weighed again, and keeps its condition. No release ever refused for one node. Doing so would break the promise that service goes on without any minority,
and an operator would end the outage by stopping that node, which leaves the same two replicas as before. What the reserve is for still holds: a majority always keeps room to seal. The cost is that the one node may fill its disk, and `status` says so first.

**Cost.** With one node at the reserve, clicks get 429 while another is restarted. Before, they ate the reserve.

**Test.** `MembershipTest.writesStopAtTheReserveOfADiskThatEveryCommitNeeds` in the simulation.
