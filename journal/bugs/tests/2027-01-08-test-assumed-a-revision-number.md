# A test assumed a revision's number

**Found by** CI, on a commit that had passed the same run before. `ConsoleTruthTest.changesThatCancelOnAnInvoiceLeadToTheirClicks` waited a minute for the link "Revision 3".

**Cause.** The test was wrong. Its window has two clicks of one request, a void, and then the two changes that the invoice lists. Those are revisions 3 and 4 only if the two clicks are published together.
Each click shard delivers its own, so they may be two revisions, and then the changes are 4 and 5. Nothing promises one revision for a request.

| two clicks of one window in one request, on three real nodes | one revision | two |
|---|---|---|
| The clock stands | 559 | 41 |
| Just after a move of the manual clock, in a quick loop | 187 | 113 |

**Other guesses.** A page that replaces its link while it is pressed, which the browser's retries already cover. A retraction and a void that are netted, which the line before rules out.
CI's output doesn't show the page, so the cause is inferred: with the first click published alone, the old test fails on the same line with the same message.

**Fix.** The test reads each change's number from the ledger. It now follows both links, where it followed one, and checks that each leads to its own click. It passes with the clicks published together and apart.

**The same mistake elsewhere.** `CountingContractTest` and `SealAndAuditTest` also name numbers, of windows that get one click at a time. `FixtureTest` names one that is stored.
