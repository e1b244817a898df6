# A second reading of the last changes of 0.5.0

A reader who wrote none of them read the product's changes since 9f200278, the changed fault tests since 12d88317, and the promises against 0.4.1's.

## The product

Reading found nothing that loses data, answers wrongly, holds up a stop or affects a node of 0.4.1.

| change | what was looked for |
|---|---|
| A pool for long passes (020e891b) | It is closed with the others, a stopping replica waits for its work, and its threads give way. A node may now run twice as much background work at once, and the memory for that was not measured |
| A damaged index of histories (e3b5cf6c) | State still changes only on the loop. A damaged run still stops the replica |
| A backup's witnesses (bd74cfb5) | The answer's fields are the same. An empty list calls no file lost, so the backup fails instead. A node of 0.4.1 counts as having its old days |
| The upload's parts, names of columns, dead methods | Moved or deleted, with the same behaviour |

## Tests

**The new pool had taken a fault out of two simulations.** They held back the loop's method `background` by its name, and statements and a ledger's merges now went round it.
`UnconfirmedValueTest` failed at its fixed seed, and `ReturningNodeTest` passed with less held back. All four such wrappers now share `Interposer.wrapBackground`, which holds both kinds.

| change | judgement |
|---|---|
| A read is held to its bound only if freshness was demanded when it began (9f200278) | Looser only for reads under way when a schedule with two histories begins its audit. Their bound could be of the lost history, so the check was wrong. All other schedules are as before |
| A pause waits for every thread (54122fda) | As strict. A pause lasts longer by that wait |
| No running node's folder is read (20b368db) | As strict. `TokenContractTest` is stricter, since node 4's log could satisfy it before |
| The gate admits four tests at once on 32 cores (7b1d52b9, 1e4501e4) | No limit or workload changes |
| `BadLinkSchedule`, `HealingTest`, `AwaitedFiles`, `RecentDaysFirstTest` | Stricter. Counts may stand for 8 s after a second cut, not 10 |
| The proxy's mark, `Fingerprint`, `WrongValue`, the renames | As strict. The renames change no number in these tests |
| `HealedAudit` allows the index's files, and `Product` makes every other node build them | A new kind of file and more coverage. A stale index file would pass this audit |
| `MoveWithoutRoomTest` allows 13 files, not 6. `DiskFaults` waits for old days before the next harm. `CHECKPOINT_IS_WHOLE` excuses old files that are still to be copied | **Looser,** as [found before](check-of-healing-and-recent-days.md#changed-tests-read-again). They follow the design of recent days first, so they were not restored |
| `PreviewsTest` | Looser for the first sending, where a bad row may be unconfirmed. A second sending must give the exact counts |

## Promises

Three are weaker than 0.4.1's. The changelog's notes on upgrading tell of the last two.

1. **Wrong clocks.** A leap of all clocks made no wrong stamp, unless the senders shared it. Now stamps follow clocks that are wrong after a full stop, by up to 12 h a day. A day may be sealed early, and totals stay exact.
2. **Resuming with no operator** has a second exception: full stops of over 12 h within a day. Before, traffic pulled the time forward.
3. **An emptied node** votes and answers before it has the old days, and counts as destroyed for those until `status` passes. Being ready no longer means that the next node may go.

The other edits change only words and links, or add budget changes to what is set aside.
