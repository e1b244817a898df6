# An independent check of restarts, undone moves and lost disks

A model checked the fixes of [undone moves](../bugs/lost-history/2027-01-10-undone-move.md), of passed marks and of [the former voter](../bugs/lost-history/2027-01-10-former-voter-revives-a-shard.md), on real nodes on one crowded machine.
It found no fault in the code, and [two wrong sentences in the manual](../bugs/lost-history/2027-01-10-advice-on-undoing-a-move.md). Each case ran once unless a count is given.

| case | result |
|---|---|
| One or both survivors are killed beside a dead node | They serve about a second after they are up |
| A reboot in a bare majority | The word is refused for 5 minutes, which a restart doesn't prolong. Then it works |
| One node grows to two and three, with kills | Held |
| From 0.4.0 one node at a time, partly back, and forth, with restarts in a mixed bare majority | Held |
| Lost disks: one of two, three of five, after a growth, beside a drained node | Held |
| The same beside an added node that never started | The log names it, and the shards go on once it runs |
| The same amid a drain, 3 runs | Shards go on from a newcomer if its log is the latest. Counts were low afterwards, since the ledger's or some clicks' latest logs were lost. The one run that was sealed had all 200 clicks |
| A node misses a drain, and returns to a bare majority | It waits, `status` names it, and the word is taken at once |
| A newcomer is killed amid a drain beside a dead node, 29 times | It never waited |
| Random kills amid drains beside a dead node, 8 times | One shard waited once, until the dead node was back |
| 4 minutes of load with kills, cuts, growths and removals | No wrong answer in 947,357 facts. The checker reported one dead node, which the harness had failed to start |

## Leads

- In the one wait, the newcomer probably had the joint entry that removes a voter, and lacked only the last entry. `Homecoming` then asks for a quorum of the outgoing voters, but doesn't count the one that left, though it answers.
  The promises allow the wait. The cause was read from the code, and not shown.
- A restarted node must itself reach a majority, and no word helps if it can't. Only `forks.md` says so. This was not run.
- The simulation's operator goes by the product's own `isInDoubt`. So it would also cure a homecoming among changed voters that should have ended by itself.
- Real containers were not run, nor was a case of several passed runs.
