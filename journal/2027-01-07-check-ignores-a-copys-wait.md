# The simulation's check of checkpoints didn't know that a copy's wait ends

**Found by** `SimulationTest`, at seed 154, once other changes had moved the schedules.

**How it showed.** `CHECKPOINT_IS_WHOLE` failed: a replica that was behind stored another's checkpoint without three of its files. The source had lost its cold disk, and the third node was down.

**Cause.** The test's. The schedule had moved all clocks on by 23 hours, so the copy had waited its 10 minutes and rightly [did without the files](2027-01-07-lost-file-blocks-rebuild.md).
The check excused an absent file only on a node whose own disk had been harmed.

**Fix.** The check allows an absent file if the node first asked for it at least 10 minutes ago, a node with a harmed disk lacks it, and no holder is in reach. It takes these facts from the disks and the network,
not from `Recovery`. The node then counts as damaged until it has all its files, which `SimulationTest` awaits before its audit.

**Wrong guess.** The trace shows three seconds between the loss and the copy, so I first looked for [another way to forget a voter](2027-01-07-checkpoint-lacks-a-file.md).

**Tests.** `AbsentFilesTest.aSoundNodeThatHasWaitedInVainDoesWithoutAFileUntilItsHolderIsBack`. The new check still fails on [a copy that gives up early](2027-01-07-one-wait-for-all-files.md).
