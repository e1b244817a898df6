# A resend still billed some ids wrongly, and listed none of them

**Found by** the independent check of the operator's tools in 0.4.1, made by a model, after [the last fix](../replicas/2027-01-09-resend-bills-a-duplicate.md) of the resend.
It compared 3,000 ids' counts before a loss with those after `set-aside resend`, twice. Some of each id's rows were older than the lost history. 33 and 78 ids differed, and were not listed.
It takes lost history, which is beyond the promises, and an id whose rows span over a day.

**The promise.** Every click is billed exactly once. [Set-aside rows](../../../docs/set-aside.md) says that a folder is deleted once all its rows have taken effect.
It also says that a void with no time is listed if its id has a click that it may not have reached, and so is an attempt whose id the shard has within 3 days.

**How it showed.** Times are in hours. History is lost from 0 on, and the resend is at 31. It printed "0 left out" and "nothing is set aside", and exited with 0. The figures are each id's, on sealed invoices.

| | the id's rows | counted before | billed |
|---|---|---|---|
| 1 | At −1 a click, at 12 its unchanged retry, at 26 a void with no time | 0 | 1 |
| 2 | At 0 a backfilled click of time −2, at 26 a new click of time 20 | 2 | 1 |
| 3 | At 3 a void of time 3, which expires, at 30 a click of time 7 | 1 | 0 |
| 4 | At −30 a void with no time, which expires, at 0 a click of time −20 | 1 | 0 |
| 5 | At −10 a backfilled click of time −40, at −1 a click, at 3 a void with no time, which is rejected as `ambiguous` | 2 | 1 |
| 6 | At 3 a click of time −17, at 26 a void with no time, at 30 one with its key and a time, which is rejected | 0 | 1 |

The first needs no reused id and no changed time. In the fifth, a first resend within the day listed the void, and a repeat on the next day applied it.

**The causes,** from reading:

1. The retry is left out as known, and it was the void's only link. `VoidedClick` looks back one horizon from the void's stamp, so it doesn't see the click, and has no doubt while the void's wait lasts. The void is stored, and waits in vain.
2. `SameClick.take` knows that an attempt named `set-aside` has lost its stamp, but not that any other resent backfill has. By its new stamp that one is the later, so the click is called known.
3. `ResentRows.seekClicksOf` judges only voids with no time. One with a time begins its wait anew.
4. `ResentRows.billable` makes the click a backfilled one, and an expired void still takes those.
5. `VoidedClick` takes the last attempt in reach, and doesn't notice that another click was in reach too. It then gives the void that attempt's time.
6. `MissingRows` puts the doubtful void off to the end. The rejected one takes the key meanwhile, and the first is then called known.

**The fix.** The leader [replays each id twice](../../decisions/resend-by-replay.md), and stores its rows only where both replays agree. The node reads the lost history twice, to send each id whole.
The finder's script then held, and is deleted: cases 1 and 6 were billed rightly, 3 and 5 were billed rightly with their void listed, and 2 and 4 were listed. With `--control` all six were billed rightly, and nothing was listed.
In a comparison of 3,000 ids over three resends, across a growth to more shards, 294 were listed, and none differed unlisted. These runs came before the last two changes below.

**What the first version got wrong.**

- It sent each lost write in a request of its own, which costs a search and up to two commits. In seed 96 of `DrainedReplicaTest.norAVoid`, a node with twelve overlapping folders had made 288 such requests when the test's 90 s ran out.
  Nothing was stuck. A batch now waits for 4,000 rows, and the same schedule passed with 14 requests.
- It judged each folder alone. But a drained replica leaves its archive in one folder, and its trimmed log in another. A retry in the log, with an `event_time` over 24 h after its click's, was billed as a second click.
  This came from reading, and a simulation showed it. A node now sends a click shard's folders as one history, and deletes none while one stays, or a repeat would meet the same case.
- It judged the requests of older releases too, which bring an id's rows piecemeal. The leader now refuses those, but for a log's last write.
- It compared only the rows that exist at the resend. The independent check of this fix lost a retry, resent, and then repeated that retry, which was billed as a second click. A later void missed its click in the same way.
  A retry with a later time that holds its id's horizon open, or one whose time is near no stored attempt's, is now listed. Two tests had been changed to call such a retry known, and list it again.
  An attempt to store such retries is undone. With it the check's script had its four retries listed, but [their repeats were still billed](../replicas/2027-01-10-repeat-of-a-listed-retry.md).
- It compared clicks by their times alone. In that check, 101 of 4,000 ids stayed billed to the advertiser of a later attempt, unlisted. The advertiser, ad and cost must now agree too.

**The tests.**

| test | without the fix |
|---|---|
| `ResentRowsTest.aVoidKeepsTheClickThatItReachedThroughARetry`, the first case | Failed on the old code, and with the comparison of the replays taken out |
| `ResentStoriesTest`: random stories of 300 ids are cut and sent three times, and must count as on a shard that lost nothing, or be listed | 11 of its 12 runs failed with that comparison taken out |
| `SplitHistoryTest` | With folders sent one by one, three of its four seeds billed the retry. The fourth ended early, on a wait of the test's own that has since been corrected |
| `LostStoriesTest`, and `ResentRowsTest`'s cases of an older release, of a retry that later rows need, and of another advertiser | Not run without it |

That wait was for the drained node to be ready. Its control replica had not left. By the code, it stays until the shard's log is as long as the lost one, and a manual clock that stands still adds no entries.
