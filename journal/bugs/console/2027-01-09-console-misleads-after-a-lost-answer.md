# After a credit's answer was lost, the console showed stale words

**Found by** the independent check of the fixes for clients and connectors, made by a model, in Chromium behind a proxy that answered 504. No credit was stored twice.

**The promise.** `console.md`: of an entry and its repeat only one is stored, and "the page then says which".

| steps | it shows | cause |
|---|---|---|
| Credit 3 for one ad. Credit 3 for another ad of that advertiser, and lose the request. Reload | In green, "Entered: No. 1, a credit of 3 for advertiser 17". It reads as the second's confirmation, and nothing says that this one was not stored, so it may never be entered. Only the list shows the ads | `entered` stays in the address. `entryCard` names an unanswered entry only if it is stored, and `entryWords` leaves out the ad and the day |
| Filter by an advertiser, credit it, lose the answer, and press *Enter* again | "This entry is stored", above a list that says "No credits or charges" | `enter` loads the page again only if the entry was new |

With no lost answer, both are right.

**Fix.** `entered` leaves the address as the next entry is sent, an unanswered entry that is not stored is named as such, and the list is read again after any outcome.

**Tests.** `anEntryThatNeverArrivedIsNotConfirmedByTheOneBefore` and `aRepeatListsTheEntryThatWasStored` in `ConsoleMoneyTest`, which drive Chromium against real nodes. Both failed before.
