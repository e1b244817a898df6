# A fork's witness drops a log that it has set aside

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a reading of the fix for [a drained witness](2027-01-07-drained-witness-low-on-disk.md), made by a model, and shown in the simulation.

**How it shows.** After a fork one node alone has some confirmed clicks. It returns with a damaged log, sets that aside, catches up, and deletes it. The clicks that only the log held are not billed.
Mostly its marks first end the log of the machine that was put back. Two logs of three are then gone, so the shard stops, and [`lost-disks-are-gone` reads the log](../replicas/2027-01-07-log-set-aside-not-read.md).

**Cause.** `MemberWatch` drops the retired logs as soon as the replica has caught up. Only `Departure` and `Revival` read them.

**Fix.** A replica that has caught up compares its retired logs with the leader's checkpoint, and writes what that lacks to `rescued/`. Only then are they deleted, and its node is not ready before (`RetiredLogWatch`).
A leader fetches the files from itself, since it may be the only replica.

**Cost.** After any log was set aside, fork or not, the leader takes a checkpoint, and the node is ready that much later: a minute at most. Rows that the replica's checkpoint has too, or that `lost-disks-are-gone` has rescued, can be stored twice, as duplicates.

**What failed.** A replica that had caught up compared its retired logs with the leader's checkpoint, as `Departure` does, and dropped them once the rescue was idle. That billed the clicks in both schedules
that lose them. But of 12 schedules one then showed differing manifests, and one 8 rows too many. A rescue that arrives amid the audit would explain both, since the node was ready before it. That patch is gone, so the cause was never shown. The fix differs in just that:
the node waits for the comparison, and the rows are on disk and not in memory.

**Test.** `ForkTest.alsoIfTheWitnessSetsItsLogAside`, which failed before with its one seed. In most seeds the checker took the witness to hold the marks that the schedule had just taken from it, and objected.
The schedule now tells it, and the test has 12 seeds. All of 400 pass. It was not run on real nodes.
