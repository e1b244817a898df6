# The simulation's check of checkpoints didn't know that a copy's wait ends

**Found by** `SimulationTest`, at seed 154, once other changes had moved the schedules.

**How it showed.** `CHECKPOINT_IS_WHOLE` failed: a replica that was behind stored another's checkpoint without three of its files. The source had lost its cold disk, and the third node was down.

**Cause.** The test's. The schedule had moved all clocks on by 23 hours, so the copy had waited its 10 minutes and rightly [did without the files](../replicas/2027-01-07-lost-file-blocks-rebuild.md).
The check excused an absent file only on a node whose own disk had been harmed.

**Fix.** `AwaitedFiles` allows an absent file if the node first asked for it at least 10 minutes ago, a node with a harmed disk lacks it, and no holder is in that node's reach. It takes these facts from the disks and the network,
not from `Recovery`. The excuse is for that file of that replica, and for what it names if it is a part. It covers the file's absence, failures to read it and the mend that fetches it, and ends when the file has come.
Every schedule now awaits that after its faults.

**The first fix was too loose**, as an independent reading, made by a model, found. It marked the whole node as damaged, which lifted the check from all its checkpoints and excused any error of its disk. And a cut between any two nodes
put every holder out of reach. The excuse itself can't go: without the limit on the wait, a file that is lost with a dead node would keep a new replica out for good.

**What is still loose.** A holder counts as out of reach for 2 s after a skip of the clocks or a healing, and while messages are lost anywhere. The check doesn't ask whether it was in reach earlier in the 10 minutes.

**Wrong guess.** The trace shows three seconds between the loss and the copy, so I first looked for [another way to forget a voter](../replicas/2027-01-07-checkpoint-lacks-a-file.md).

**Tests.** `AbsentFilesTest.aSoundNodeThatHasWaitedInVainDoesWithoutAFileUntilItsHolderIsBack`. The new check still fails on [a copy that gives up early](../replicas/2027-01-07-one-wait-for-all-files.md).
`theSimulationThenExcusesNoOtherFile` and `norThatFileOnceItHasCome` fail with the first fix. None of the default seeds uses the excuse at present.
