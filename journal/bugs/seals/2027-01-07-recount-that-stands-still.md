# A recount on a hung disk was awaited for ever

**Found by** the independent checks of the clients' histories and of the disks, both made by a model.

**How it showed.** A node's disk hung during its recount. The period said "running on node 2" for as long as that process lived.

**Cause.** The node answered "still running" whether or not its recount moved, and the control shard took each answer for a success.

**Fix.** The node watches its own recount, and refuses requests while that has stood still for 45 s. The control shard already turns to another node after 5 s of refusals, so no
message changed. The work is not given up, and a false alarm only starts a second recount elsewhere.

What counts as moving took two trials. The thread's CPU time looked exact, since even one slow read costs some. But while one of DuckDB's threads hangs, the calling thread spins at 100%. I then kept CPU time
for Java's part only, and one of the two scripts still failed, since its hung disk polls. The measure is now the work itself: blocks read or written, statements ended, and DuckDB's count of processed rows. Asking for it may block with the statement, so the watcher has its own thread, and a watcher that hangs reports no movement.

An independent check of this fix, made by a model, then gave one node a dying disk, with 2 s for each read. That recount moved, and would have taken days. So any movement is no longer enough: it takes a moment's work in 45 s,
which is about 4 MB/s of hashing. A disk that is bad but faster than that still keeps its recount.

The same kind, found by reading: a node could finish its recount and then never give its carried files. It is now left after 30 s, which doubles for each next node. And `FindingLists.holds` took
a lock that is held while files move, on a network thread.

**Cost.** A hung recount moves after about 50 s. I began with 15 s, but a sound recount of 30 million rows, on one thread of a busy machine, showed a gap of 9.7 s. A single statement that processes no rows for 45 s, such as a very long recursive one, gets a needless second recount.

**Scripts hid their work.** A stress test saw two recounts of a day with 3 million unmatched voids leave sound nodes on saturated cores. The guess was one long statement. But the driver runs
all statements of a script except the last while it prepares it, and reports no rows for them. `Database.execute` now runs them one by one. The longest time without headway, in one run each
on four cores; the cluster's case was not run again:

| unmatched voids | before | after |
|---|---|---|
| 3 million, two threads | 5.5 s of 9 | 2.0 s of 11 |
| 10 million, one thread | 24 s of 66 | 3.3 s of 59 |

**Tests.** `RecountServiceTest` (standing still, and slow but moving), `HeadwayTest`, `SealGuardsTest.aNodeThatNeverGivesItsCarriedFilesIsLeft`.
