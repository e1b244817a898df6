# The console entered a credit twice after a third unanswered amount (open)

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

**A fix to try.** Keep every amount that was sent with an id, and look for the repeated one among them all.

**Also misleading.** After a plain refusal, such as that of a day in the future, a reload says that the entry "got no answer" and asks for it again. The id is kept, and nothing notes that it was answered.

**Test.** None yet. The script is `known-issues/operator/console_credits_twice.py` in the system tests' resources. It passes with `--control`.
