# The console let an earlier credit pass for a new one

**Found by** the independent check of notes and unanswered credits, made by a model.

**The promise.** After a lost answer, only one of two entries for an advertiser is stored, and the page says which.

**How it showed.** A credit of 80 for ad 1 got no answer. After a reload and *Understood* it arrived. A new credit of 80 for ad 2 took its id and was refused, and that answer was lost too.
After a reload the page said "Its answer was lost, but this was stored", and named a credit of 80 for that advertiser, with no ad. Only its time could tell the two apart. The confirmation had not named the first one either.
With the second answer delivered, the page said that the entry was not made.

**Cause.** The browser kept only the advertiser and the amount with an id, and `lostAnswerNotice` didn't compare the stored entry with the last one sent.

**Fix.** The browser keeps a checksum of the last entry with its id. If the stored entry differs, the page says that the last one was not entered. The fields themselves are not kept, since reasons are private.
The words for a stored entry also name its ad and its day. That came first, and was not enough: entries that differ only in kind or reason read alike.

**Tests.** `ConsoleMoneyTest.anEarlierTryDoesNotPassForAnotherEntryWhoseAnswerWasLost`, seen failing without the fix. `aStoredEntryWithEveryFieldIsKnownAsTheOneThatWasSent` guards against the opposite mistake.
The finder's script held in Chromium, as did its control, and is deleted.
