# A resend bills a duplicate

**Found by** the independent check of the fixes for lost history in 0.4.1, made by a model. It compared 1,511 ids' counts before a loss with those after `set-aside resend`.
It takes lost history, which is beyond the promises, and an id whose attempts differ in `event_time`, or lie over a day apart. The double bill came with the fix that resends old clicks as a backfill.

**The promise.** [A retry never counts twice](../../../docs/promises.md).

**How it showed.** A lost history had 100 clicks that came 23 h late. Three hours later each was sent again with a fresh time, and answered `duplicate`. The resend stored 200 rows, exited with 0, and deleted the folder.
The sealed invoices had 200 clicks. 0.4.0 bills 100 there, since the first attempts are too old for it. In the control the two times were 23 h apart, and 100 were billed.

The comparison showed four more cases. Times are in hours, and the resend was at about 31:

| the lost history | counted before | after |
|---|---|---|
| At 0 a click of time 0, and at 26 a new one of time 3 | 2 | 1 |
| At 1 a void with no time, which expires, and at 26 a click | 1 | 0 |
| At 3 a click of time −3, and at 30 a void with no time, which finds none | 1 | 0 |
| Clicks at 0 and 26, and at 30 a void with no time, which takes the second | 1 | 2 |

The first also showed on the invoices, as 100 clicks for 200. By the code, a void with no time could take the wrong click in 0.4.0 too, but that was not run.

**The cause.** `ResentRows.billable` makes an old attempt a backfilled one. The rule for those goes by event times, while the lost history judged by stamps.
`SameClick` then compares the duplicate with a backfilled attempt that is over a horizon from it, and finds no repeat. The other way round, two clicks whose times are near become one.
And all resent rows get about the same stamp, so a void with no time reaches clicks that were out of its reach.

One more case came from reading the code. A duplicate is left out, so a later duplicate that only it linked to the click looked new: a click at 0, and retries with fresh times at 23 and 46.

**The fix,** which [one rule for each id](../voids/2027-01-09-resend-misplaces-voids.md) has since replaced. A resend refuses where it can't be sure. It names the first five such rows in the list and all in the log, keeps the folder, and exits with 1.

- `SameClick` calls a row known only if that holds for every first stamp that the shard's attempt can have had. Otherwise an attempt of its id within three horizons of event time puts it in doubt.
  It looks back two horizons, since a chain of duplicates that goes further has a link there. The node then holds back that id's later attempts and voids.
- `VoidedClick` gives a void with no time only a click that it surely reached. If there is none, and its wait is over or the id has another click, it is refused. The node tries it once more at the end, since its click may come later in the history.

So the table's first and last cases bill one click and list the other. They are not exact, but nothing is billed twice, and nothing is dropped in silence.

**Why not exact.** Judging all rows by their first stamps needs the ids of a whole lost history in one node's memory, and was not tried. And the rules can't store the first case: once one of two clicks with near times is a backfill, the other is its duplicate.

**A wrong guess.** The first version also compared a row with earlier rows of its request that were left out. That called a link known which had to be in doubt, so the chain went on in the next request.

**The tests** are five in `ResentRowsTest`, from `aSecondAttemptWithAnotherTimeIsKnownOrRefused` on, and `DoubtfulRowsTest`. On real nodes the finder's script billed 100 for 100, also with its control.
With `--reused` it demands 200, and got 100 billed and 100 listed. The script is deleted, and that case is in `ResentRowsTest`.
