# A check of healing and of recent days first

A reader who wrote neither feature ran three [stories](../experiments/check-of-healing/stories.py) on real nodes of 5d16f02e, once each, on four busy cores.
The load and the checker are those of [the check of tables](../experiments/check-of-tables/check.py), which ties every answer to the raw archive.
Each cluster had about two weeks of sealed days, but only 2 to 4 MB of files. A node was held without its old days by a `disk.reserve` just below its free space.

| promise | result |
|---|---|
| The five of the product: confirmed clicks survive and count once, seals equal the recount, entries never change, revisions only advance, and trouble refuses or delays | Held in all three records |
| A new replica serves without the old days, and `status` counts their copies | Held |
| What needs an absent old file gets 429, and clicks go on | Held. With no copy in reach for 37 s, 112 of 119 requests of verdicts and 44 of 56 backfills got 429, and 6 of 211 of clicks were refused. The seal waited |
| In the end every voter has every file | Held: archive files and statements, by SHA-256 |
| A node that stays down is lost after `heal.after`, and resumed once it answers for 30 s | Lost after 17 and 18 s of 15. Resumed 45 s after its start |
| Until an upgrade is finished, a new replica copies everything first | Held |
| A former voter's last copy is kept, and given | **Broken by offloading**, and fixed. See below |

| story | faults | archive rows | facts checked |
|---|---|---|---|
| `last_copy` | Two of three nodes are wiped and held. The third is killed, and one of the two restarts | 86,523 | 891,997 |
| `comebacks` | One of four is lost, its receiver is killed, and it returns. Another is lost during a growth, and removed | 86,656 | 839,489 |
| `upgrade` | From 0.4.1. One node is wiped as it is upgraded, goes back, and forward. Another is wiped just before the finish | 72,081 | 607,736 |

`export` and `verify` passed after each. The checker missed the end of the upgrade, since the story did not note it then. The command had reported format version 5.

## Found

- **Offloading gave up a file that a former voter still had.** It was found by reading, and shown in the simulation. Voters that have yet to copy a file say that they lack it.
  If all did, the offloader listed it as lost and offloaded its day. The voters then said that they had their old files, which is the former voter's cue to delete the last copy.
  It takes the loss of all whole voters before `status` passes. Now one voter must have had the old files, as for a replica's own copy.
- **`CHECKPOINT_IS_WHOLE` excused any file that no voter had,** also one that the product itself had given up. Now some disk must have been damaged.
- Open: a backup asks the voters in the same way. By the code, it then names such files as lost. That deletes nothing, and a later backup takes them.
- Open: for some seconds after a node has caught up, `status` may call its newest files "missing or damaged". They all came. The cause was not traced.

## Changed tests, read again

| change | judgement |
|---|---|
| The tests' proxy sends no mark for a tunnel that was given up | As strict. It only stops injecting bytes that no node sent |
| `DiskFaults` waits for the old files before it harms the next disk | Follows the manual's narrower promise. `RecentDaysFirstTest` has the overlapping losses |
| `MoveWithoutRoomTest` allows 8 files on their way instead of 1 | Looser, by the number of lanes. A copy that doesn't wait still fails it, and a new case bounds the bytes exactly |
| `CHECKPOINT_IS_WHOLE`, `AwaitedFiles` | Too lax, as above. It also takes the product's word for which files are old |

## Not run

A backup that succeeds beside a replica that lacks old days: the one that was tried failed with an error when the story restarted two nodes. `nodes replace`, buckets and a former voter's return with the last copy, on real nodes. Faults of the network. Real sizes.
