# A node without its cold files said that it was healthy (K3)

**Found by** the independent check of disks and membership, made by a model.

**How it showed.** Three nodes got an empty cold disk in turn, with `status --wait` in between. It exited 0 each time, and the
sealed day ended on no node.

**Causes.** There were two ways in.

1. A start asked for each lost file once, of the nodes that it had heard of. The first node to start had heard of none. It then
   started without the files and dropped their list, so neither the scrubber nor `status` knew.
2. A start looks only at the last 64 days. With `retention.hot` over that, no cold file is among them, and the scrubber, which takes
   months at full size, was the only one to look.

**Fix.**

- A start calls a file lost only once a majority of the voters lacks it (`FileCopier.copyUnlessLost`). Until then it asks again. It could
  not serve without that majority anyway. A source says `NOT_FOUND` only if it knows; an error that may pass is `UNAVAILABLE`.
- A start also looks at 8 of the older days, evenly spread from the oldest. One absent file there has it look at all, as before.
- What is still lost is in the node's report before the replica serves, and the scrubber takes the list over.
- The new `Census` asks for the size of every file that the start passed over, while the replica serves, and fetches what is absent. `status`
  says no until it has ended. It also looks each second at the oldest archive file and at 8 listed ones, so a cold disk that goes while the node
  runs is noticed.

**What lost.** Checking every size before serving is simpler, but a replica gains about 500,000 files a year, and after a full stop no click would be taken
meanwhile. Holding back `/health/ready` for the census has the same fault behind a load balancer. The samples alone miss a cold disk
that was copied in part.

**A trap on the way.** The scrubber restarts a replica once for each file that nobody can give, so that it may rebuild it. Handed a thousand lost
files, it would have restarted it a thousand times. It now skips those on which the start has just given up. A start also stops walking old days
after 1,000 lost files, and leaves the rest to the census.

**What the fix broke or missed**, found by the independent check of the fixes, made by a model:

- With a dead cold disk, a start now copied the whole archive onto the data disk, to its last byte. Only the census had looked for room. The start, a copy and the scrubber now all leave a link
  in place if its copy would come near `disk.reserve` (`aNodeWithoutRoomForItsColdFiles…`).
- The probe looked at parts, which never move, so it missed any cold disk but the oldest. A part's first file now stands for it (`oldFilesThatGoWhileANodeRuns…`).
  It also missed a statement that had moved before any checkpoint named it. Such a file now waits for a checkpoint, which the mover asks for (`ColdMoverTest.aStatementMovesOnlyOnce…`).
- The changed tests no longer bounded what a start reads. `aStartThatRepairsARecentFileLooksAtOnlyEightOldDays` does.

**Cost.** A start reads 8 more days' manifests. After each start of a replica with over 64 days, `status` is not healthy for one `stat` of each
old file (not timed at full size). Each replica makes 9 such calls a second. The report's flag `checksFiles` is of format version 2, so until an
upgrade is finished `status` names files found absent, but not a census under way. Rot in a file of the right size is still the scrubber's to find.

**Tests.** `AbsentFilesTest` (three cases), and `DiskFaultTest.oldFilesThatGoWhileANodeRuns…`. The random schedules now change cold disks, wait only for the status, and
check `HEALTHY_IS_WHOLE`. At first that fault caught nothing in the old code, since the simulated scrubber finds a few files in milliseconds; the node now restarts with a slow one, and the old code fails it in 3 of 800 schedules. `DiskFaultTest.aDamagedRecentFileIsRepairedWithoutALookAtTheOldOnes` asserted that an absent old file *stays* absent, which is this bug;
its successor keeps its other assertions, and demands the file.

After the last change to recovery, the usual 1,000 whole-system schedules and 1,000 new ones (seeds from 7,002,000) passed. 2,000 more had passed before that change.

**The check's script** replaces a cold disk and waits for a healthy status. Since [cold disks are labelled](2027-01-07-day-moves-under-the-mount.md), the files are fetched but `status` asks for the new disk's folder,
so the script needs that one `mkdir`. With it, it passes.
