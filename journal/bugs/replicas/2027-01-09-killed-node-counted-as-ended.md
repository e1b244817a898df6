# A killed local node counted as ended too soon, and was not started again

**Found by** CI, where `DiskInDoubtTest.aRebootedNodeServesOnAnOperatorsWord` waited two minutes in vain. It failed in the same way in 1 of 35 runs, four at a time on five cores.

**How it showed.** `status` never advised `nodes trust 2`. Node 2's log had no second start, and its file `pid` was the first one.

**Wrong guesses.** The test runs the rules of doubt, of `nodes trust` and of tokens after a reboot, which had all just changed. Reading them found nothing. The folder of the failed run showed the cause at once.

**Cause.** `LocalNode.kill` took a process for ended once `/proc/PID/task` listed one thread. That thread may be the first one and still be alive, with the process's arguments and locks.
`start` then found the node running, and did nothing. `local down` waits by the same rule, so a `local up` right after a forced stop could pass over a node.

**Fix.** A process has ended when it is gone, or is a zombie with one thread, by one read of its `status`.
In [the experiment](../../experiments/first_thread_ends_last.py), the old rule was early for 6 of 2,000 killed processes, and the new one for none.

**Test.** `LocalNodeTest.aProcessThatRunsInItsFirstThreadAloneHasNotEnded` fails without the fix. It forces the state with a process that has one thread and is slow to stop.
