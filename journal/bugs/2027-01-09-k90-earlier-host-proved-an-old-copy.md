# An earlier host's boot mark proved an old copy (K90)

**Found by** the independent review of replication, made by a model.

**How it showed.** Node 2 moved from host X to host Y, and was copied there. Nodes 1 and 2 then confirmed 300 clicks. The copy started on X, which had not rebooted, beside the node that had missed them.
The day sealed with 101 of 401 confirmed clicks. Two run folders on one machine do the same.

**Cause.** `BootMarks.admit` proved any log that covered the mark. X's mark had stopped when the node left, so every later copy covered it.

**Fix.**

- Each run of a log is noted in the boot folder before it writes. A log is proven only if its last run is the marked one, or the one noted last.
  The note is needed because a kill can come between a run's first sync and its first mark.
- That leaves the folders as they were when the node left X. So `BootLease` notes the machine's uptime every 10 s, and a start empties the boot folder if that note is 5 minutes old or missing.

**Cost.** A stop of 5 minutes counts as a reboot, and so does the first start after 0.4.0, which kept no lease. That matters only in a bare majority.

**Still open.** A node that returns to X within 5 minutes, with the very folders that it left, is proven. All that X holds is then as after a restart of the process, so no rule on X can tell the two apart.
To lose clicks, the nodes that it meets must also never have heard its run on Y, and those that have must be away. Only [doubt at every start](../decisions/permissions-name-their-use.md) would end that.
`PutBackTest.aMoveThatIsUndoneAtOnceLosesNothing` is marked as a known issue.

**Tests.** `PutBackTest.theBootMarksOfAnEarlierHostProveNoLaterCopy` failed in 6 of its 12 schedules before the fix, and `bootMarksEndMinutesAfterTheirNodeHasLeft` forked. `BootMarksTest` has each rule alone.
On real nodes, the case that first showed the bug now seals all 401.
