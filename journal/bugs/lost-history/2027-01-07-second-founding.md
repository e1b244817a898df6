# A second founding erased the survivors

Superseded in part by [founding by command, and required versions](../../decisions/founding-is-a-command.md).

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A cluster had grown from three nodes to five, and lost its three founders. As the runbook said, their new machines were started from `init`'s folders. They founded an empty
cluster with the same id. Four seconds after its start each survivor deleted all its replicas, and `status` said healthy.

**Cause.** Fresh folders know only the founders, and those agreed among themselves. The new leaders told the survivors that they were unwanted, and any leader of the same cluster id was believed.
A founder that came back with its real disk was taken for a forked replica, and given the empty checkpoint.

**Fix.** An application names the agreed first disks. A leader of another founding rules nothing, and the side with the shorter log stops serving and says why (`Lineage`). No replica is deleted for a leader
that has committed less than it has, which holds before `upgrade finish` too. The runbook's new machines get [a folder that can't found](../replicas/2027-01-07-no-folder-for-a-lost-machine.md).

**Test.** `SecondFoundingTest`, seen failing.

**What the first fix missed.** The independent check of it, made by a model, found two bugs. Survivors that had a leader never applied, so the empty cluster took all requests by its later term; a replica now
applies when it hears of a later leader. And a sound cluster shut out its own nodes, since 62b83da lets a node keep an earlier cluster's list; the logs must now differ too. Each has its case in the test.
A third: before `upgrade finish`, a restarted survivor with no checkpoint had a commit index of 0, and was still deleted. Its log's length counts there now.

That left, in format version 1, an empty cluster that didn't stop and gave a returning founder its empty checkpoint. An application is stored nowhere, so it needs no upgrade to be finished: a replica now asks the leader's node
for its release, and names its founding if that speaks version 2. The first test runs in both versions, and was seen failing in version 1. It costs one more call for each application before `upgrade finish`.

**What no fix can reach.** A node that still runs 62b83da neither names a founding nor reads one. And the empty cluster serves until a survivor reaches it. Its machines have `init`'s folders and empty disks, and hear only
each other: byte for byte what the first founding had. A rule that stops the one stops the other. A limit on the age of `init`'s folders would only guess, and would refuse a cluster that is installed late.
So only something outside those machines could tell the two apart, such as an operator's command without which no cluster is founded. That changes every installation, leaves the decision to the operator who has just reused the folders, and was not tried.
`SecondFoundingTest.anEmptyClusterThatMeetsNoSurvivorConfirmsNothing` was expected to fail, and passes since founding became a command.

**Still open.** A copy of the admin folder from before the first `found` founds a second cluster all the same. That [has no fix](../../decisions/2027-01-09-limits-with-no-fix.md), and no `@KnownIssue` test, since it gives the very inputs of a first founding.

**Wrong guesses.** The commit index seemed the measure of a history, but after a restart it is only the checkpoint's. Stopping both sides would let one stray node stop the real cluster.
