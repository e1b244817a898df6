# The console entered a credit twice after a third unanswered amount

**Found by** the independent check of the README and users' files, made by a model, from an earlier check's lead.

**The promise.** `console.md`: "If an entry's answer is lost, enter it again", and "only one of the two is stored".

**How it showed.** In Chromium, with requests that were held up on their way:

1. Two tabs have their confirmations open, for credits of 5 and of 7 to one advertiser. Both are confirmed, and get no answer. So the browser keeps two ids.
2. The first tab enters a credit of 9, which gets no answer either.
3. After a reload, the credit of 5 is entered again and stored. The confirmation names no earlier one, since none is stored yet.
4. The held requests arrive.

The advertiser then had two credits of 5, and none of 7. That was so for two of five advertisers behind a proxy, and for none of three without step 2. The script shows it too.

**Cause.** The third entry takes the first one's id, and `markSent` overwrites the amount that is kept with it. No id then has the amount 5, so the repeat takes `tries()[0]`.
After a reload that goes by the order of local storage, and may be the second one's id.

**Fix.** Each id keeps every amount that was sent with it, and a repeat looks for its own among them all.

**Also misleading.** After a plain refusal, such as that of a day in the future, a reload said that the entry "got no answer" and asked for it again. The id is still kept, but has no notice unless an earlier try with it got no answer.

**Tests.** `ConsoleMoneyTest.aRepeatFindsItsIdThoughAnotherAmountHasUsedItSince`, which forces the order of local storage, and `aRefusedEntryIsNotCalledUnanswered`. Both were seen failing without the fix.
The check's script passed, also with `--control`, and is deleted.
