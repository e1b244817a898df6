# The scrubber copied a sound file again, and told of damage

**Found by** `SimulationTest`, at seed 669, which broke `REPLICAS_AGREE`.

**How it showed.** A node got another cold disk and fetched every file. Over three seconds after its disk was sound again, it fetched two of them once more, and counted each as a `damaged_file`. No data was lost or wrong.

**Cause.** The scrubber found a file absent, and then waited for its turn at `scrub.rate`, here for five seconds. The census fetched the file meanwhile. The scrubber then acted on what it had seen before.

**Fix.** If a file is copied while the scrubber reads it, and that reading finds damage, the scrubber reads it again. This also covers a large file that is replaced between two pieces.

**Test.** `ReplicaScrubTest.aFileThatTheCensusFetchesWhileItsCheckWaitsForThePaceIsNotCopiedAgain`, which failed before. Seed 669 takes the same course up to the needless copies, and then passes.

**Wrong guesses.** The seed passed with 3fe98e40 reverted, and the audit's excuses had been narrowed in ea1285f4. Neither was at fault, and the audit is unchanged.
