# An id with millions of attempts delayed the repeats of other ids

**Found** by reading, as what [an earlier fix](../voids/2027-01-09-stuck-id-search-refuses-others.md) had left.

**How it showed.** A new leader had to read an id with millions of attempts. Until it had, the repeat of any other id for which a void waits was `retry`, though its own search takes milliseconds.

**Causes, and their fixes.**

| cause | fix |
|---|---|
| All ordinary attempts had one line, which ran one search at a time | Once a search has run for 0.2 s, later questions begin another, up to four |
| A message that also had the slow id held back every id that it had asked for, even those with an answer | It holds back only the ids whose question has been open for a second, and asks for the others again at once |
| Two ids with backfilled attempts shared one sweep | An id is read after the others once it has shown 10,000 attempts |

**Not chosen,** by reasoning. With no limit on a line's searches, a steady flow of slow questions would share no reads. For the same reason a token's voids keep one search a line.

**What remains.** Four slow searches that began at different times fill the line. The sender of the slow id itself gets `retry` until that is read.

**Tests.** In `JoinedSearchTest`, `theRepeatOfAnotherIdForWhichAVoidWaitsPassesALongSearch` and `anIdWithFewAttemptsIsReadBeforeOneWithMany`. All five cases failed without the fix.

`itPassesFourOfThemToo` is expected to fail. It passed with three slow ids.
