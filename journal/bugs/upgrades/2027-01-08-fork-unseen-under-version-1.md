# Before `upgrade finish`, a forked replica never served again

Superseded in part by [never serving format version 1](../../decisions/format-1-is-only-read.md).

**Found by** the simulation, [once in 600 forks](../lost-history/2027-01-07-fork-witness-drained.md) in which the witness was drained. With a witness that simply returns it was far from rare: 17 of 30 schedules under format version 1 had a node that stayed unready, or a shard with no sound leader.

**Cause.** A replica that has committed what its leader lacks finds that out by a question of format version 2, and never asked under version 1. If the machine that was put back had also set its log aside, the shard was left with no majority.

**Fix.** The question is stored nowhere, so it may go to any node that speaks version 2. Under version 1, `ForkWatch` first asks the leader for its release.

**What is left.** A leader that runs the earlier release can't be asked, so the replica waits until that node is upgraded or another leads. Version 1 rescues no revocation and no verdict of the last entry, and a replica that now rejoins gives those up.
Before, it kept them and did not serve. Runs against a node of 62b83da [came later](2027-01-08-fork-beside-the-earlier-release.md).

**Runs.** Of those 30 schedules 28 now pass. One loses that last void, and one shows [another bug](../lost-history/2027-01-08-listing-of-a-lost-history.md).

**Test.** `ForkTest.alsoBeforeAnUpgradeIsFinished` failed before.
