# A leader's wrong value is shown until it is mended

**Found by** the simulation, and by a reading of the manual's limits, made by a model. It has not been seen on real nodes, since it takes a wrong value in a leader's memory. It is open.

**How it shows.** `BelievedLeaderTest` has one expected failure for each form. No bill is wrong in any of them.

| the leader | readers see | until |
|---|---|---|
| of a click shard forgets a void, and so takes the next for the first | A total below zero | The period's recount |
| of a click shard misses a duplicate | One click too many | The period's recount |
| of a ledger shard stores a wrong entry | An entry that later changes | Its replicas compare their chains, within 10 s |
| of a click shard sends a batch with a later time | A watermark that is too high | That time has come |

**Cause.** One replica's result is shown before a second has made it. Followers take the leader's lookups from the log, a ledger shard takes the batches of one replica, and chains are compared after a publish is visible.

**The attempt, for totals below zero.** The ledger read each window's total before it entered a void or a reinstatement, and left out an entry that the window could not cover.
That is not enough, since a recount's entry goes below zero too when the next day has already taken the same click back. So a publish before each round of adjustments gave the next period what a window lacked, for that period's recount to take back.
`WrongDecisionTest` then passed 160 seeds with no excuse for negative totals, and so did the directed test.

It was undone, because the bug that it brought is worse. The ledger stores only deltas, so each void made its publish read every run file since the click. One old file that is lost then stops all of that shard's
publishing at the first void for its time; so would a cold disk that hangs. `LedgerReplicaTest.aVoidIsPublishedWithoutTheFileThatHasItsClick` failed with the attempt, and stays.
Skipping the check where a read fails or is slow would make entries depend on more than the log.

| voids in one publish, after a day of 92 million entries in 23 cached files | CPU before | with the attempt |
|---|---|---|
| 1,000 | 3 ms | 48 ms |
| 10,000 | 10 ms | 298 ms |
| 100,000 | 82 ms | 1,196 ms |

**Not tried.** The other three need a second replica's result before anything is shown: followers that look up every id again, a ledger that takes each batch from two replicas, and reads that wait for a follower's chain.
Each is a new protocol on the path of every click or read.
