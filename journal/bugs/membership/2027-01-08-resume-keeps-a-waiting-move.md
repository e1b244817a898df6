# A resume can keep a move that waits for room

**Found by** the independent check of [the fix for full disks](2027-01-08-a-move-filled-the-disks.md), made by a model.

**How it showed.** One of four nodes was drained while the others were short of room, and then resumed. A move onto a full node stayed, and that node was not ready after a restart. Growing the disk cured it in 3 s.

**Cause.** The plan starts from the voters, and then evens out the nodes. A founding layout is not always even by its measure.

**Fix.** At a resume, only the resumed nodes take replicas to even out the nodes' totals, and they win ties. The others receive one only for the zones, or if they have two fewer of a kind, as a new node has.

The planner knows no free space, and feeding it the nodes' reports was not needed. To skip the evening altogether would leave a node that is resumed late without its share, and maybe a shard in too few zones.

**Test.** `CalledOffDrainTest.alsoIfTheOthersHaveNoRoom`.
