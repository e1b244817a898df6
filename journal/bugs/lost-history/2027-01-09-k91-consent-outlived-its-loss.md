# `lost-disks-are-gone` outlived its loss, and gave up two intact disks (K91)

**Found by** the independent review of replication and the independent check of growth, both made by models.

**How it showed.** A growth was stopped while a node was down. Later two disks were lost, and the runbook was followed. The file stayed on two nodes of a healthy cluster.
When two nodes then started once without their volumes, the shards went on from a node that was behind. The day sealed with 101 of 401 confirmed clicks.

**Cause.** The file's presence was the consent, and it was deleted only once every replica of the node served. The stopped growth had left one that never would.

**Fix.** `LostDisksConsent` deletes the file before anything acts on it, and keeps the consent in memory. It is bound to the log with which each node first answers, is used up shard by shard, and ends after 10 minutes.
Those count from the last look that found no file, so a pause doesn't prolong them. A file from before the process was launched is deleted with a warning. That covers what 0.4.0 left, and what an image brings back.

**Wrong guesses.**

- "End it for each shard that serves." By the code, a survivor that led still looks as if it served just after the loss, which would use up a true consent. It now ends when a quorum of the voters answers.
- "Discard every file that is there when the node first looks." Scripts that follow the runbook start a node and create the file at once, before the JVM is up. So the file's time is compared with the launch of the process.
- The first test of a second loss passed even if the consent was never used up. It struck before the other shards had gone on. It now waits for all of them.

**Tests.** `LostDisksConsentTest`, in the simulation. Both first cases pass on real nodes.
In a third run, 0.4.0's own jars left the file on two nodes, and this release then started with two volumes missing. It deleted the files and waited, and the day sealed with all 401.
