# A resume can keep a move that waits for room

**Found by** the independent check of [the fix for full disks](2027-01-08-a-move-filled-the-disks.md), made by a model. It is open.

**How it showed.** One of four nodes was drained while the others were short of room, and then resumed. A move onto a full node stayed, and that node was not ready after a restart. Growing the disk cured it in 3 s.

**Cause.** The plan starts from the voters, and then evens out the nodes. A founding layout is not always even by its measure.

**No fix was built.** The planner knows no free space, and the nodes' reports would have to feed it. To skip the evening would leave a node that is resumed late without its share, and maybe a shard in too few zones.
The wait stays, since without it that move fills the disk and stops sealing.

**Test.** `CalledOffDrainTest.alsoIfTheOthersHaveNoRoom` is the known issue.
