# A former leader with a slow link to the bucket held all backups up

**Found by** [the independent check of backups amid moves of the lead](../../measurements/check-of-backups-amid-moves-of-the-lead.md), made by a model. It came with [the fix that lets a backup outlast the lead](2027-01-10-each-move-of-the-lead-ends-a-backup.md), and was never released.

**How it showed.** As a backup began, each call from its node to the bucket came to take 5 s. That node was paused for 4 s and then drained. The other nodes' links were sound, and `backup.interval` was 10 s.
In two runs of two, no snapshot came in 150 s, and one came once that node was killed. `status` gave the snapshot's age, but not the node that held it up. 0.4.0 had two new snapshots 7 s after the drain, in one run.

**Cause.** The leader waited without limit for any node that said it was taking a backup.

**Fix.** It waits six turns of at most 20 s, and then begins its own. On 645fedce the same script saw two new snapshots 75 s after the drain, in one run.

**Left.** `status` doesn't name the node that takes a backup.

**Tests.** `ContinuousBackupTest.norForLongIfItsBackupDoesNotEnd`. The script is `known-issues/operator/slow_former_leader_holds_backups_up.py` in the system tests' resources.
