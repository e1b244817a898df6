# After a fork, clicks that are over a day old are not billed (open)

**Found by** a reading of the fix for [a machine that was put back](2027-01-07-machine-put-back.md), made by a model, and shown in the simulation.

**How it shows.** The only node with the losing history returns when its clicks are over 24 h old. They are archived as too old, and `status` gives their number. No invoice has them.

**Cause.** A rescued row gets a new stamp, and a click is valid only within 24 h of its stamp.

**Not fixed,** and no fix was written. One is possible, but it changes the rules of counting. These ways were weighed by reading:

| way | what stands against it |
|---|---|
| Archive the first stamp too, and judge by it | This is the right one. It needs a new packed row, archive format and digest. And the id index, the search for a void's click, stories, rules, the recount's SQL and the manual's all find a click by looking within a day of its event time |
| Store it with a later event time | The archive is then false. The click is in another window and service period, and rules for its true time miss it. So do voids, once it has moved by more than the horizon |
| Let the recount alone enter it | The click is billed, but no void finds it, and its story says that it was too old |

The last two would turn a shortfall that is reported into charges that are wrong and can't be voided.

**What changed.** The leader now looks for such an attempt's id around its first stamp. So the number in `status` leaves out the clicks that senders have repeated in time.

**Test.** `ForkTest.alsoIfTheWitnessIsAwayForOverADay`, expected to fail.
