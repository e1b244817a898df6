# A leader's wrong value was shown until it was mended

Superseded in part by [Replicas are compared by one rule](../../decisions/comparing-replicas.md).

**Found by** the simulation, and by a reading of the manual's limits, made by a model. It has not been seen on real nodes, since it takes a wrong value in a leader's memory.

**How it showed.** `BelievedLeaderTest` has a test for each form, and all four failed. No bill was wrong in any of them.

| the leader | readers saw | now |
|---|---|---|
| of a ledger shard stores a wrong entry | An entry that changed within 10 s | Fixed |
| of a click shard sends a batch with a later time | A watermark that was too high | Fixed |
| of a click shard forgets a void, and so takes the next for the first | A total below zero | Fixed |
| of a click shard misses a duplicate | One click too many, until the recount | Open |

**Cause.** One replica's result was shown before a second had made it. A ledger shard took the batches of one replica, and chains were compared after a publish was visible.

**Fix.** Every replica notes a claim on each ledger view and each batch. The leader shows the view, or delivers the batch, once another replica has noted the same. Followers don't sum batches, so the claim covers the changes before summing.
A checksum guards a batch's number and times from there to each ledger replica. A leader that is contradicted goes through the usual vote and replay, and has shown nothing.

| option | why it lost |
|---|---|
| Reads wait for the newest view | A slow follower would slow every read. Showing the view before costs only freshness |
| Wait for a follower without end | One node down and one slow disk would stop the dashboards. The wait ends 3 s after the claim was made, so a backlog isn't paced by it |
| Give these claims to the `Witness` | It remembers 8,192 claims and takes a forgotten one for confirmed. Two batches a second would release a lone replica's held checkpoint in about an hour |
| The ledger compares a batch's time with its clock | It misses a wrong time in a backlog, and on the manual clock |

**Cost.** Figures show two round trips later, and up to 3 s later at each of the two steps while all followers lag. A new ledger leader's first reads wait in the same way. Each change costs every click replica five multiplications.
A delivered batch gains a field in format version 2, and nothing waits before that version. With one of three down, a dispute holds figures back for about 20 s and two replays.

**What is left.** A leader is believed while no other replica serves within 3 s of it. Its sums of a batch are not compared, and neither is a batch that comes from a checkpoint.
`UnconfirmedValueTest.anEntryThatIsShownWhileTheFollowersLagStays` is the expected failure: the followers' publishes wait, and the wrong entry that a reader gets after 4 s is later replaced.

**An earlier attempt, for totals below zero.** The ledger read each window's total before it entered a void or a reinstatement, and left out an entry that the window could not cover.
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

**The attempt, for a missed duplicate.** Followers take the leader's lookups from the log, so they second its batch. In the attempt every replica looked up each entry's attempts again as it applied it. The leader's batch was then contradicted, and the test passed.

It was undone, because applying an entry then reads archive files, to compare ids. With a page that is damaged everywhere, a replica could no longer replay a duplicate that was logged while the page was sound, and so never started again.
Today only the requests that need that page are refused. `ClickLeaderTest.aLoggedDuplicateIsReplayedWithoutTheFileThatHasItsClick` failed with the attempt, and stays. A slow disk would hold up the followers' log in the same way.
It would also give back what [the leader's deciding](../../decisions/leader-decides.md) gained. A follower that looks only where it needs no file would find a miss within the open segment; that was not built.

A fault that all replicas share, or a wrong lookup of a void's click, can still take a total below zero until the recount.

Without its excuse for such totals, `WrongDecisionTest` fails 32 of 160 seeds, so that stays. `norDoesOneThatAllReplicasForget` is the expected failure.
