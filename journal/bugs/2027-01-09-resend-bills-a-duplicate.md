# A resend bills a duplicate (open)

**Found by** the independent check of the fixes for lost history in 0.4.1, made by a model. It compared 1,511 ids' counts before a loss with those after `set-aside resend`.
It takes lost history, which is beyond the promises, and an id whose attempts differ in `event_time`, or lie over a day apart. The double bill came with the fix that resends old clicks as a backfill.

**The promise.** "Retrying with the same click id never counts it twice" (the brief).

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

**A suggested fix,** not tried. Judge the lost rows by their first stamps before sending any. Send only the clicks, give each void the time of the click that it took, and leave out one that had expired.
A click that would be taken for another's duplicate must be reported, and keep the folder.

**The test** is `known-issues/operator/resend_bills_duplicate.py`, with `--reused` for the two clicks. It has no `@KnownIssue` test.
