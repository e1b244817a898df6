# An emptied node was healthy before it had its archive again

**Found by** the independent check of the fixes, made by a model.

**How it showed.** `status --wait` ended seconds after an emptied node's start, when it had none of its archive files.

**Cause.** A replica that replays the log serves once it has applied it, and fetches the listed files afterwards. Nothing reported those.

**Fix.** Segments that were listed before the replica served are named in `status` until they are here. Later ones are not, since any follower is a moment late with them.

**What lost.** Not serving until they are here. The rows are in its log, and a full restart would wait for the files.

**A wrong guess.** A first test, in the simulation, passed without the fix. Probably the replica copied a checkpoint there, with all the files.

**Test.** `EmptiedNodeTest`.

**A race in the test.** It once failed for lack of segment 30, and I first marked the bug as still open. But the test took the first 30 files that it saw, which arrive in any order, and compared them with
the lowest 30 afterwards. It now names segments 0 to 29.
