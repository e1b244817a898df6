# After a restart, the status named files that had come

**Found by** `WrongStateTest`, in 1 of 7,680 runs (`LEDGER_CHECKPOINT follower`, seed 87 at daa29798). The wrong value had no part in it.

**How it showed.** A node got a new cold disk while the others were out of reach, and restarted. That start fetched every file, but `status` named ten of them 85 s later.

**Cause.** The scrubber keeps its list of unrepaired files across restarts, and dropped each only once it had read it again, at `scrub.rate`.
[The earlier fix](2027-01-07-fetched-but-still-listed.md) covered only copies made while the replica runs.

**Fix.** A run's first look at that list goes at `copy.rate`. It also covers files that came back with their disk, or by hand.

**An option that lost.** To name none of them until this run has found it damaged would show a node with damaged files as healthy for longer.

**Cost.** A start reads the listed files at the higher rate, once.

**Test.** `AbsentFilesTest.alsoIfTheyCameWhileItsReplicaDidNotRun` failed before.
