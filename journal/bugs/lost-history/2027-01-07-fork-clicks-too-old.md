# After a fork, clicks that are over a day old were not billed

**Fixed** since, for 14 days: `set-aside resend` stores such a click as a [backfill](../../../docs/backfill.md). `ForkTest.clicksThatAreOverADayOldAreBilledAsABackfill` shows that.
Older clicks are [listed for the operator](../../../docs/set-aside.md#what-is-left). The rest of this page tells of the attempts before there were backfills.

**Found by** a reading of the fix for [a machine that was put back](2027-01-07-machine-put-back.md), made by a model, and shown in the simulation.

**How it shows.** The only node with the losing history returns when its clicks are over 24 h old. They are archived as too old, and `status` gives their number. No invoice has them.

**Cause.** A rescued row gets a new stamp, and a click is valid only within 24 h of its stamp.

**Not fixed then.** Two attempts were written and run, and failed. They don't show that no fix is possible.

**The first attempt.** A confirmed attempt that is too old at its rescue carries its first stamp behind its `source`, padded beyond the 128 characters that a sender may give.
So the log, the archive and its digest need no new format. The fast path, the model and the recount's SQL each take such a row for valid.

| case | result |
|---|---|
| The test below, with the mark taken off before rows are compared with those sent | Passes, with the model's recount |
| The click counts once, and a void with its time finds it | Passes, once a search that finds no sure click goes on to the present |
| A second holder returns days later | Billed twice at first. Passes once the rescue looks for the same id and time up to the present |
| The real recount bills it as a prior-period line, and finds it for a later void | Passes. Widening `needed-attempts.sql` made every old void read all days since its click, so `needed-neighbours.sql` was widened instead |
| A sender uses the id for a new click within a day after the rescue | **Fails.** The new click is answered `duplicate`, and is not billed. Without the attempt that click counts |
| The id has had a new click within a day before the rescue | **Fails.** The rescued click is taken for its duplicate |
| A rule covers the click's time | **Fails.** The click stays billed, while an ordinary click of that age is voided |

**Why it was left out.** It charges for clicks that a rule should void, and loses a new click that counts today.

- The id index keeps one latest attempt for each id, and the recount chains an id's attempts by their stamps. A rescued click must stand outside that chain in both, which was not written.
- `SegmentSearch` skips segments that are stamped over a day after a filter's times. By reading, so do `Sweep`, `RuleRunner`, `RuleRewind` and `Review`, and `SegmentHistory` for the causes of entries. Segments would have to say how far back their clicks go.
- Also not done: hiding the mark from readers, the manual's SQL, and a log entry that starts the new rule on all replicas at once. Each void that finds no click would search up to 60 days of locators instead of three.

**The second attempt** went on from that one. It left the click in its id's chain, and let searches and passes look 60 days back. A rule that is made after the rescue then voids the click. These cases fail on one real shard:

| case | result | a cure needs |
|---|---|---|
| A void with the click's time reaches the winning side over 24 h before the rescue | **The voided click is billed.** The void has stopped waiting, and is reported as unmatched, perhaps in a sealed day | A rule of counting that lets a void wait for 60 days for such a click, in the fast path, the mending, the recount and the verifier |
| A rule covers the click, and is `done` before the rescue | **The click is billed** | Finished rules must run again, and count their bursts again |
| The sender's retry was stored in time, and the holder returns after 70 days | **Billed twice.** The index has forgotten the retry | A limit of 60 days, past which the click stays lost |
| The click is sought by its id and time, as reviews and mends do | **It is not found** | Each such search must know which segments hold old clicks. Else they slow down for clusters that never forked |

So a fix is a new version of the rules of counting, with a new field in the manifest. Each search that it overlooks turns a shortfall that is reported into a wrong charge that is not. That was judged the worse risk.

**Other ways** were weighed by reading:

| way | what stands against it |
|---|---|
| Archive the first stamp too, and judge by it | This is the right one. It needs a new packed row, archive format and digest. And the id index, the search for a void's click, stories, rules, the recount's SQL and the manual's all find a click by looking within a day of its event time |
| Store it with a later event time | The archive is then false. The click is in another window and service period, and rules for its true time miss it. So do voids, once it has moved by more than the horizon |
| Let the recount alone enter it | The click is billed, but no void finds it, and its story says that it was too old |

The last two would turn a shortfall that is reported into charges that are wrong and can't be voided.

**What changed.** The leader now looks for such an attempt's id around its first stamp. So the number in `status` leaves out the clicks that senders have repeated in time.

**Test.** `ForkTest.alsoIfTheWitnessIsAwayForOverADay` was expected to fail, and is gone.
