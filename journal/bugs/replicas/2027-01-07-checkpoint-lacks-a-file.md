# A copy did without a file whose holder was only away

**Found by** 20,000 new schedules of `ConsensusSimulationTest`, from seed 5,000,000.

**How it showed.** At seeds 5007178 and 5019039, a replica that was behind stored another's checkpoint without one of its files. The source's copy was damaged, and
the third replica, which had the file, had been out of reach for a second or two.

**Cause.** A copy may [do without a file](2027-01-07-lost-file-blocks-rebuild.md) once every other voter lacks it, or after 10 minutes. It took the voters from the reports of
the replicas in reach. A replica that doesn't run reports none, and the source had stopped over that very file. So "every other voter" was nobody.

**Fix.** The replica's own voters count too, and some replica in reach must have told its voters. Otherwise the copy waits its 10 minutes.

**Wrong guesses.** I first suspected the deletions that wait for a held checkpoint, and then that the simulation's check was too strict.

**Test.** `AbsentFilesTest.aCopyWaitsForAVoterThoughNoReplicaInReachRuns`, which fails without the fix. Both seeds pass with it.
