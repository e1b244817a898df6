# A new `cold.dir` freed nothing, and a runbook left out where a file is (two parts of K70)

**Found by** the notes of earlier work, by a model. The first part was then shown on three real nodes.

**How it showed.** The runbook for a filling disk says to put `cold.dir` on another disk. The default is inside `data.dir`, and all that had moved there stayed.

**Cause.** Any link with a checksum counted as moved.

**Fix.** A link that leads elsewhere than the present cold folder is due. After a start the mover looks at the oldest archive file. If that lies elsewhere, it goes through all days again, so no
new format is needed. It deletes the earlier file only inside `data.dir`, and only if that is not the new file under another path. A folder outside may still serve a copy of the node.

A link whose target is away no longer holds up the files after it. The mover goes on, but its stored position stays, so the next start comes back.

**Not covered.** If `cold.dir` went from A to B and back to A before this change, the oldest file is in A, and those in B stay. Deleting `SHARD/moving` moves them.

**The runbook** for a damaged file said to put it back from a backup, where it has another name. It now gives the name and two commands. They were followed on three running nodes that had all lost
a cold file: all three got it back, and the day verified.

**Cost.** A start reads one more day's manifest. `ColdMoverTest` demanded that a restart looks at no old file; it now allows that one.

**Tests.** `ColdMoverTest.filesThatAreColdAlreadyMoveToANewColdFolderOnce` and `aLinkWhoseTargetIsAway…`, and two cases of `ColdFolderTest`.
