# Each move of the control shard's lead ended the backup

**Found by** tracing why [the newest snapshot grew old on starved cores](../../measurements/snapshot-age-at-the-peak.md#the-same-on-starved-cores). By the code, 0.4.0 does the same.

**How it showed.** Three nodes, MinIO and a load of 250,000 attempts a second shared three cores with other work, with `backup.interval=10s`. The JDK's flight recorder traced the backup's methods on the unchanged program.
In 200 s the lead moved nine times, and nine backups in a row ended with no snapshot, after 2 to 36 s. The newest snapshot grew 181 s old. No node logged a word about it.

**Cause.** A node gave its backup up as soon as it no longer led, and the next leader began again. Starved nodes lose leads often, just when a backup takes longest.

**A wrong guess.** The copying was thought to be too slow. The last backup that ended took 38 s, of which copying was 3 s, and the wait for checkpoints 24 s.

**Fix.** A node ends the backup that it has begun, and says so in its report. A leader asks all nodes before it begins, and waits while one is taking a backup.
If that node doesn't answer, two run at once, which [was always safe](../../decisions/backups-in-a-bucket.md#two-writers). The report's new field waits for `upgrade finish`, and so does the fix.

The first version asked once. But a leader often loses the lead by a stall, and a silent node's connection is reset, so two backups ran at once twice in twelve moves. A new leader now asks for 10 s.

**On real nodes.** A proxy delayed each call to MinIO by 0.2 s. For 144 s, the leader was paused for 2.5 s in every 12. Each case ran once.

| build | moves of the lead | new snapshots | new snapshots with no pauses |
|---|---|---|---|
| 08dd31eb | 14 | 0 | 2 |
| The fix | 12 | 2 | 3 |

The fix's last snapshot was restored, and all 3,980 clicks from before its time were answered `duplicate`.

The overloaded run was repeated with the fix. The lead moved eight times, all four backups ended, after 27 to 56 s, and the greatest age was 84 s. But the cores had less other work, and confirmed 49 million attempts against 7.5, so the ages don't compare.

**Cost.** While a node is down, a new leader's first backup begins 10 s later. A drained or slow node ends its backup, and the leader waits six turns of at most 20 s for that. At first it waited without limit.

**Left.** Nothing bounds one backup's time. In the first run a node's threads waited for a core about twelve times as long as they ran. That is a [limit of speed](../../../docs/sizing.md#limits-of-speed).
The run that reached 351 s was not traced, so it may have had either cause.

**Test.** `ContinuousBackupTest`. Two of its tests failed with the fix turned off, and one with no patience for a silent node.
