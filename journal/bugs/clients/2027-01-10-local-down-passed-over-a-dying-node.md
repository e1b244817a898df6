# `local down` could return before a node had ended

**Found by** reading, in the search for [a port that was in use](../tests/2027-01-10-browser-driver-took-a-nodes-port.md). It was not that failure's cause.

**Cause.** `LocalCluster.stop` signalled all nodes, and then looked each up again to wait for it. A node is found by its arguments, and a dying process loses those before its locks and ports.
So a node that began to end while an earlier one was awaited was not awaited itself. If one of its threads was held up by the disk, a `local up` right after could fail.

In [the experiment](../../experiments/StopReturnsEarly.java), 1 of 20 stops of three real nodes returned early, and none of 20 with the fix. A start that failed for it was not provoked.

**Fix.** The processes are found once, before any is signalled. The Kafka tests' `Stack` took a killed process for ended by the same sign, and now waits for its last thread.

**Test.** `LocalClusterTest` fails without the fix. Its second node changes its arguments before the first one ends.
