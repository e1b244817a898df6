# A growth that was stopped still added a shard

**Found by** the independent check of the core in 0.4.1, made by a model. Its random load stopped growths, and three stops that came during a copy were followed by a new shard. It takes plain use. No click is lost.

**The promise.** "To stop the growth, give the present number. The copies are then deleted" (`docs/operations.md`). Shards can't be taken away again.

**How it showed.** A node was added to one with `--shards 2`. The stop got 200 while the new shard still lacked a file. The copy ended over a second later, and the fence followed: two shards for good.
That happened in three of four runs. In the other, the copy was slower, and its request probably timed out. The script now has the faster copy, which showed it twice of twice. A stop before the new node starts holds.

**The cause.** `Grower.step` gives `HandOverDriver.drive` one reading of `isWanted`. `warmAndFence` then runs the last copy and up to six rounds of warming, and sends the fence with no second look.
Each round may take 5 s and a checkpoint. By the code, a removal that stops a growth, as in the fix of K129, is passed over in the same way.

**The fix.** The driver reads the roster again just before the fence, and calls the plan off in its place. A stop that is logged while the fence is on its way can't hold, which the manual now says.

**The test,** `StoppedGrowthTest.aGrowthThatIsStoppedDuringItsLastCopyAddsNoShard`, holds the copy until the stop is logged. It failed without the fix.
So did the check's own `aStopDuringTheWarmingAddsNoShard`.
