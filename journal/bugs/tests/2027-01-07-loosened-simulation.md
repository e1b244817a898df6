# The simulation excused more than it had to (T5, T6)

**Found by** an independent reading of the journal and of the tests' changes since 62b83da, made by a model.

| what was looser | now |
|---|---|
| After one bad disk, a node's I/O errors were excused and its checkpoints unchecked for the rest of the run (T5) | The excuse ends once the node is ready and calm, its checkpoints are whole, and no harmed file is left. A full or faltering disk no longer stops the check of checkpoints at all |
| No fault waited for a damaged carried file (T6) | One that a checkpoint names was always awaited with that checkpoint. The gap was one that is named only later, so the audit now ends by waiting for every replica's checkpoint to be whole |
| Three new faults took turns from the old ones | They strike on a timer of their own, beside the others |
| A follower that reports itself behind counted as a second unsound node, which lifted the bound on a failover | Only a replica that has yet to serve in its run counts, as before |
| A leader with a stuck loop counted as sound | It doesn't after 1 s, as with a stalled disk |
| A message to a node that the roster lacks skipped the check of the logs' promises | It is checked before it is dropped |
| `NinetyDaysTest` damaged the second old day, since a start now samples the first | It damages each of 24 in turn. A start may mend the oldest and at most seven more, and each mend must be told |

These were as strict as before:

- `ONE_FOUNDING` asks that all founders have recorded a list. Every node was a founder until a schedule could add one, and an added node takes no part in a founding.
- In `Writers`, a later copy of an id that was put off must be put off too, though it is not early itself. So `checkEarly` would be wrong for it. It has one permitted answer, as every item has, and is judged in full when it is sent again.
- `scrub.rate=16m` is the default. The simulation now names the default itself.
- `DiskFaults.awaitStatus` keeps its node unsound, and `awaitRecovery` fails 90 s after the faults end if one still is. That is every harm's deadline.
- `ClockCatchUpTest.sendersThatShareALeapPullOnlyAfterFifteenMinutes` still allows no pull for 14 minutes, and demands one 2 minutes later. The further 4 minutes are for three days at the new limit of 23.5 h a minute, which it checks in each.

**Cost.** Every seed takes another course.

## Three more excuses (T4)

| what was looser | now |
|---|---|
| `MendAudit` excused mended files in every shard of a node that had ever had damage, or had deleted a log | `DamageExcuses` judges each mend as it is logged. Its shard must have damage, and the excuse ends 2 s after the node's disk is sound again. A report keeps only the last mend of a kind, by a clock that may be wrong, so it would not do |
| The excuse for an awaited file came back with any other disk | It comes back only with a disk whose checkpoint names the file, and which lacks it. The file's mend is excused only until 2 s after it has come |
| A failure to read an awaited file excused the same name in every shard | A failure is put down to the shard whose store threw it. One that the host made from a name is excused only if no other replica of that node lacks such a file |

**Still loose.** Mounting any disk begins the excuse anew for each shard of that node that ever had damage, since it may be a copy from that time. Tests that script their own damage mostly declare it for all shards.

**Tests.** `AbsentFilesTest.norOnALaterCopyOfThatDisk`, `theSimulationExcusesNoMendOfAShardWithoutDamage`, `norOneBeforeTheDamage` and `norOneAfterIt`. They were not run against the old checks, and the third row has no test of its own.

**Runs.** 300 schedules from seed 7,000,000 and 500 from 7,001,000 passed, and after other changes the first 400 of the usual ones. No seed takes another course for this.

**Found beside it, and open.** With 500 seeds, `DrainedReplicaTest.aWitnessWhoseLogIsSetAsideLosesNoClick` failed at 129 and 289, in a check that has not changed: the drained node's click replica never goes.
In 129 that replica is outvoted on a locator and halts, stores rows again, and then stays. The cause is not known.
