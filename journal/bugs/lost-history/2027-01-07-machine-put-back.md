# A machine that was put back erased confirmed clicks

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a fault test, and shown again by the independent check of histories, made by a model (K72).

**How it showed.** Node 3 is down while nodes 1 and 2 confirm clicks. Node 2 is put back from an image, configuration and all, and starts with node 3 while node 1 is away.
900 clicks were confirmed, and 600 were sealed, in silence.

**Cause.** Nothing on node 2 shows that it is old, so it votes. When node 1 returned, the new leader overwrote the only copy. Reading the code showed two more ends.
Both histories could use one term, so that different entries passed for the same. And a node whose checkpoint held the lost entries could never follow again.

**Fix.** [Forks](../../../docs/internals/forks.md) describes it. Terms follow the clock. A click replica keeps every row that it drops, and stores it again through the leader.
A replica that has committed what the leader lacks takes the leader's state.

**Wrong guesses.**

- *Rescue only what is known to be committed.* The last entry before a crash may be confirmed with no trace of that on this disk, and it is just the one that a lying disk loses.
- *A leader that lacks my committed entry proves a fork.* A deposed one may lack it, so the leader first has a quorum confirm its term.
- *Set the whole replica aside.* The machine that was put back has given up its vote by then, so the shard needs this one's.
- *The later history wins in every shard.* In 5 of 400 schedules a ledger shard was left behind its click shard, and no day sealed again. In those that were traced, a leader had gone on in its old term. The click shard now sends empty batches, and the recount fills them.

**Two bugs of the fix.** A log that grew past the copied checkpoint during one disk read was taken for a fork, and its rows were stored again as duplicates (`SimulationTest`, seed 407).
And the uncommitted last entry of a 0.2.0 log was stored after the upgrade (`FixtureTest`); such an entry is now dropped, as before.

**Cost.** A follower whose entries are replaced first writes their rows to a file. A write that was answered `unknown` is now stored more often, perhaps hours later.
Catching up by files reads the log once, and the archive's segments at the same positions. Terms no longer count elections. Nothing is on a click's path.

**Prevention was tried, and left out.** A member that had had no leader since its start stood for election only once all voters had vouched for it, or after a wait.
These are the simulated seconds until two nodes of three are ready, as medians of nine seeds:

| wait | all start | all stop, and one stays dead | one is dead, and the follower restarts |
|---|---|---|---|
| none | 0.4 | 0.5 | 0.4 |
| 10 s | 0.5 | 10.4 | 0.5 |
| 90 s | 0.5 | 90.5 | 0.5 |

The second column is a sound majority, which must resume. What its two nodes see is, byte for byte, what they see if one was put back and the third holds more.
So any rule that lets the first serve lets the second serve as soon. A wait helps only if the witness returns within it, and costs its whole length after each power cut that kills a node.
Syncing the peers' marks at each commit was not tried: it takes a second sync, helps only if that peer is in reach, and the rescue needs no mark.

**What stays** is listed in the manual. A click that is over 24 h old when it returns is archived and reported, but not billed. Past the horizon the rules can't tell it
from a retry, and a row has no field for a first stamp. If the day is cut first, the clicks are on the next invoice. The script for K72 doesn't wait for node 1, and reads only the first day.
In 1 of 120 later schedules of `ForkTest` (seed 460) a day never sealed, since a ledger shard had not closed the day before. It was not traced, and looks like a ledger shard and the control shard on different sides of a seal.

**Tests.** `LostMachinesTest` has both invoices on real processes. `ForkTest` draws the segment's size, checkpoints, cuts and crashes, and fails in 19 of 20 schedules without the rescue. Its `alsoIfTheWitnessIsAwayForOverADay` is expected to fail.
