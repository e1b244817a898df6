# K102: a large shard was fenced, and its child could never open

**Found by** the independent review of replication and the hand-over, made by a model.

**How it showed.** With no fault, `nodes shards 2` on a shard whose checkpoint had 17 MB. Half the clicks were refused for good, and the day did not seal: `a log entry can't have 17054057 bytes`.

**Cause.** The entry that opens the child held the whole seed, which grows with the parent's segments. It was first tried after the fence, which is never undone.

**Fix.** Each replica of the child stores the seed as a file, and the entry holds a stand-in of fixed size. That needs no `upgrade finish`.
The next wall, a message's 128 MiB, is checked before the fence. [The decision](../../decisions/sizes-of-entries-and-messages.md) has the options, and the bounds of all other entries.
It costs one more synced file in the hand-over's pause, which was not timed.

**A stuck cluster.** 0.4.0's own jars took one node into this state, with 20,497 segments of 1,000 clicks and one void each. Its folders were then started with the fix, still on format 3.
It took all clicks after 94 s, of which the parent's start was 41, and was healthy with two shards. It sealed 20,476,553 clicks with no adjustment: the 20,497,000, less the voids, and the 50 that the parent had confirmed while stuck.
A repeat of 1,000 old clicks gave 1,000 duplicates. A stuck cluster of several nodes was run only in the simulation.

**Tests.** `FenceTest.aSeedThatNoLogEntryHoldsOpensTheChild`, before and after the upgrade's finish, seen failing. The simulation had missed the bug because its data never reaches a limit in bytes.
`GrowthTest`'s seed now shrinks an entry's limit to 3, 6 or 12 KiB. With the fix taken out, 11 of its first 12 schedules fail. With it, 200 pass.

**A wrong guess.** The first shrunk limit was 1.5 KiB, which refused the stand-in too: an empty sketch of hot ads is that large.
