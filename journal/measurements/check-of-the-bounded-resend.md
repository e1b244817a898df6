# An independent check of the resend with bounded memory

A model made it in about 25 minutes, at 847e799c. It ran real nodes with a manual clock and only the JVM's first compiler, on four overloaded cores, so times say little.

| commit | verdict |
|---|---|
| 99cd2042, a last retraction | **Better, and should stay.** It billed no id wrongly that the code before it billed rightly |
| 026ee98f, a missed poll | **Better, and should stay.** It explains less than before if the node restarts |
| 91661e10, a split history | **Better.** It changes only a test |
| f8a618d2, the bound and a slow leader | **Better, and should stay.** The bound changed no result |

## Finds

| find | before these commits |
|---|---|
| [A confirmed void is dropped if an older miss was repeated](../bugs/voids/2027-01-10-repeated-miss-drops-a-lost-void.md) | The same |
| [A row is left out and not listed](../bugs/replicas/2027-01-10-left-out-row-is-not-listed.md) | By the code, it was called known |

## One history, resent in six ways

[ways.py](../experiments/check-of-the-resend/ways.py) lost 4,012 stories (seed 811, hours `[0,1,12] [22] 26`) around 80,000 clicks that were sent twice. By the product's estimate those take 28 MB, and 192m allows 24 MB at most.
Each way ran once, from the same copy. **Each counted the 80,000, and no unlisted id had a wrong count.**

| way | said to be stored | against the first way, id for id |
|---|---|---|
| A heap of 1g | 84,795 | 656 ids are listed |
| 192m, as in all that follow | 84,795 | The same |
| The node is killed and restarted, and the command repeated | 0, then 76,673 | The same |
| Two nodes at once, one with a copy of the other's folder | 84,811 | The same counts. Two ids with right counts are not listed by the first node |
| The leader is paused for 20 s | 84,795 | The same |
| The node is paused for 15 s | 82,978 | The same. The command waited |

A drained node also resent 6,500 rows, once with its replica and once after that had moved. Both runs counted the exact 2,500 clicks.

## All short stories of one verdict key

[last_write.py](../experiments/check-of-the-resend/last_write.py) ran once. Its 4,056 ids have up to two verdicts in each of four parts: before the fork, lost, in the last write, and in the new history. One lost request was repeated after a 503. Both codes resent the same copy twice.

| code | wrong and listed | wrong and unlisted |
|---|---|---|
| 2f10d7ed | 0 | 263 |
| 847e799c | 101 | 78 |

All 78 have a `retract_if_found` in the new history. The 25 shortest were read: they are the first find, the repeat of a lost miss, or a miss of a lost void that was then sent again.
The first resend listed 394 ids, and the second 154, with the same wrong counts.

## The fix of both finds

997161c6 is **better, and should stay.** Each find's script ran once, and now lists the void and exits with 1. The click of the first stays billed until an operator acts.
A new run of the short stories left 18 ids wrong and unlisted: 13 repeats of a lost miss, and 5 voids that were sent again after a miss. Another 60 were wrong and listed.
That run's last write seems to have counted as committed, so its other figures don't compare with those above.
By the code, a resend now also sets aside a shard's unlisted folders that have no doubtful row, if another folder has one.

Its tests were read. `ResentRowsTest` is stricter, since it also demands the status. `LateVoidTest` is as strict on the bill, and demands one listed void where it demanded an empty list.

## The changed tests

They were read, not run.

| test | verdict |
|---|---|
| `ResentRowsTest` | Stricter: new cases, and one expected failure must now pass |
| `LostStoriesTest` | As strict in its old cases, which get no bound. The new ones demand the same stories, each once |
| `SplitHistoryTest` | Stricter. It keeps its assertions, and shows both things that it had lacked |
| `SlowResendTest` | New and sound. It passes over seeds that lose their leader, and fails if all do |
| `SetAsideCommandTest` | New and sound. It covers neither the minute's end nor a restart |
| `resend_fills_the_heap.py`, deleted | No test that these commits add shows that a node passes its heap's share to `LostStories` |
| `ConsoleMoneyTest`, the four cases of 12e970cc | Stricter. Each varies one field of the checksum, and demands the notice and a single entry. The reason becomes "anotherwhy", which still differs |

## Leads

- If the node restarts within the minute, the command says "stored 0 rows again" and exits with 1, with no reason or advice. Before, it named the silent node. That showed once. It could say "repeat the command" whenever a node has missed a poll.
- By the code, such a restart gives exit 0 if the folder is an unlisted last write, which may then be unsent.
- By the code, the heap's eighth is divided by all shards that have dropped anything since the node started, even those with nothing to send. So a node with many shards reads more often than it must.
- By the code, rows that have moved to a new shard are still awaited for only 2 s at first, and may be called known.
- Not run: growth or a read error between two readings, several shards under the bound, a node that stays silent, and a real clock.
