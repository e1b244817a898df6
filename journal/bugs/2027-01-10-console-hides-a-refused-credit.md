# The console let an earlier credit pass for a new one (open)

**Found by** the independent check of notes and unanswered credits, made by a model.

**The promise.** After a lost answer, only one of two entries for an advertiser is stored, and the page says which.

**How it showed.** A credit of 80 for ad 1 got no answer. After a reload and *Understood* it arrived. A new credit of 80 for ad 2 took its id and was refused, and that answer was lost too.
After a reload the page said "Its answer was lost, but this was stored", and named a credit of 80 for that advertiser, with no ad. Only its time could tell the two apart. The confirmation had not named the first one either.
With the second answer delivered, the page said that the entry was not made.

**Cause.** The browser keeps only the advertiser and the amount with an id, and `lostAnswerNotice` doesn't compare the stored entry with the last one sent.

**Eased.** The words for a stored entry now name its ad and its day. The page still doesn't say that the last entry is not stored, and two that differ only in kind or reason read alike.

**A fix to try.** Keep a digest of the whole entry, and say that the last one is not stored if they differ.

**Test.** None yet. The script is `known-issues/operator/console_hides_a_refused_credit.py` in the system tests' resources. It showed the ad named in Chromium, and now asks for more: that the page says what was not entered.
