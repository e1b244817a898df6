# `export` asked one damaged replica seven times

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** With one node down and damaged files on another, 4 of 10 exports failed with "no replica sent a sound copy", though the third node had them all.

**Cause.** `copy=N` counted from the node that answered, and the client gives each try to the next node. With two nodes the two steps cancelled.

**Fix.** A copy's number now means the same replica through every node. A replica that lacks the file or doesn't answer is passed over for the next, which also ends a 404 from a stale replica, a lead of the
same checks. The answer is 404 only if every replica says so.

**Cost.** A node no longer prefers its own copy, so most of an export's bytes cross the network once more. A silent replica costs 10 s for each file that it is asked for first.

**Test.** `ArchiveDownloadTest`.
