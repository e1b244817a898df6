# A fork's witness drops a log that it has set aside (open)

**Found by** a reading of the fix for [a drained witness](2027-01-07-drained-witness-low-on-disk.md), made by a model, and shown in the simulation.

**How it shows.** After a fork one node alone has some confirmed clicks. It returns with a damaged log, sets that aside, catches up, and deletes it. The clicks that only the log held are not billed.
Mostly its marks first end the log of the machine that was put back. Two logs of three are then gone, so the shard stops, and [`lost-disks-are-gone` reads the log](2027-01-07-log-set-aside-not-read.md).

**Cause.** `MemberWatch` drops the retired logs as soon as the replica has caught up. Only `Departure` and `Revival` read them.

**What was tried.** A replica that had caught up compared its retired logs with the leader's checkpoint, as `Departure` does, and dropped them once the rescue was idle. That billed the clicks in both schedules
that lose them. But of 12 schedules one then showed differing manifests, and one 8 rows too many. A rescue that arrives amid the audit would explain both, since the node was ready before it. There was no time to show that, so the change was left out.

**Test.** `ForkTest.alsoIfTheWitnessSetsItsLogAside`, expected to fail. It has one seed, since in most others the checker objects that the witness has lost its marks.
