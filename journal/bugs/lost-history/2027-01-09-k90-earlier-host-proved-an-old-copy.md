# An earlier host's boot mark proved an old copy (K90)

**Found by** the independent review of replication, made by a model.

**How it showed.** Node 2 moved from host X to host Y, and was copied there. Nodes 1 and 2 then confirmed 300 clicks. The copy started on X, which had not rebooted, beside the node that had missed them.
The day sealed with 101 of 401 confirmed clicks. Two run folders on one machine do the same.

**Cause.** `BootMarks.admit` proved any log that covered the mark. X's mark had stopped when the node left, so every later copy covered it.

**Fix.**

- Each run of a log is noted in the boot folder before it writes. A log is proven only if its last run is the marked one, or the one noted last.
  The note is needed because a kill can come between a run's first sync and its first mark.
- That leaves the folders as they were when the node left X. So `BootLease` notes the machine's uptime every 10 s, and a start empties the boot folder if that note is 5 minutes old or missing.

- Within those 5 minutes only the other nodes can know of the move. A leader could prove the node on Y though the third node never heard from it there, and X then forked with that one, with no word from anybody.
  So a log in doubt now takes part only once a majority without itself, or all the others, hold a mark of its new run. Every quorum with X then has a node that refuses it. That needs no clock.

**Cost.** A stop of 5 minutes counts as a reboot, and so does the first start after 0.4.0, which kept no lease. That matters only in a bare majority.
After a reboot a log waits for one more sync and round trip, and it stays in doubt while it can reach only the leader.

**A move that needed a word,** which has [since been fixed](2027-01-10-undone-move.md) by delaying the word. No rule closes it that lets a crashed process vote again at once. Take two runs of three nodes. In both, node 3 is cut off, and then node 2 is killed on X.

| | run A | run B |
|---|---|---|
| Meanwhile | Nothing | A copy of node 2 starts on Y, gets a true word, confirms clicks with node 1, and stops |
| Then | Node 1 goes away, node 3 is in reach again, and node 2 starts on X | The same |
| Nodes 2 and 3 | Must serve: one node of three is down, and a process has crashed | Must wait: they lack confirmed clicks |

Nothing in B touches X or reaches node 3, so the two have the same files, clocks and messages in both runs. They serve in both, or wait in both. That holds for a stop of any length, so every rule picks the lengths after which it waits.
0.4.0 picked none, and loses B. [Doubt at every start](../../decisions/permissions-name-their-use.md) picks all, and stops A. The lease picks the long ones. It stays, since an operator will seldom move a node, vouch for it and move it back in less.
Nor can Y refuse B: it can't tell whether X is gone for good, which is when the word is needed. It could only delay the word until X's lease is over, by a clock again.

A is `PutBackTest.aBareMajorityOfKilledProcessesNeverWaits`. B is `aMoveThatIsUndoneAtOnceLosesNothing`, which was marked as a known issue.
The gap also opened if those who heard of the run on Y all forgot it within the 5 minutes: by a crash before they had stored its mark, or by being replaced. Both have [a fix of their own](../replicas/2027-01-10-new-machine-never-heard-of-a-move.md).

**Tests.** `PutBackTest.theBootMarksOfAnEarlierHostProveNoLaterCopy` failed in 6 of its 12 schedules before the fix, and `bootMarksEndMinutesAfterTheirNodeHasLeft` forked. `BootMarksTest` has each rule alone.
On real nodes, the case that first showed the bug now seals all 401.
`aMoveThatNeededNoWordCanBeUndoneAtOnce` has the rule on marks. Without it, all 12 schedules of a three-node draft forked, and none with the link left whole. The model has no peers' marks, so it was not changed.
On three real nodes, with a preloaded library that refused connections between nodes 2 and 3, 0.4.0 sealed 102 of 402 confirmed clicks. This release sealed all, with the cut and without it. Each ran once.
