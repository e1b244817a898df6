# A credit that the leader entered twice stopped all sealing

A22. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** It takes a leader that computes wrongly. The recount refused the day with "credit entry 2 shares its credit_id with another", and only a restore helped.

**Cause.** `CreditRecount` threw at the second entry, and nothing corrected it.

**Fix.** The recount bills only the first entry of an id, and names the later ones. When a quorum has named the same, the sealer appends a reversal of each, with the same id.
The repeat and its reversal are billed as 0. So no entry changes, each invoice is right, and so is the sum of a program that follows the entries. The seal's format stays.
The reversal's shared id makes it a conflict if someone sends it again after a restore, and a dropped checkpoint's pairs are not set aside. That last part has no test.

These lost, by reasoning; none was built:

| option | why not |
|---|---|
| Only a reversal, as the review suggested | The recount runs after the cut, so it would go to the next period. One invoice would have the credit twice |
| A reversal that is billed to the repeat's period | Later entries may exist. A period would no longer be one range of numbers, on which the seal, `verify` and every list rest |
| Set the repeat's amount to 0 | It changes an entry that was read, and tells no follower |
| Have a quorum look each id up before it is entered | It slows every credit, and frees no cluster that is stuck |

**Cost.** It needs format 4, so a stuck cluster seals only after `upgrade finish`. 0.4.0's `verify` refuses such exports. The invoices have lines of 0, which count among their credits.
A follower that sums by `billing_period` has the repeat in one period and its reversal in a later one. Until the cut, a running total has the repeat.

**Tests.** `RepeatedCreditTest` has the leader of three simulated nodes repeat 1 or 250 credits, on the same day or the next. Without the call that reverses them, no day sealed. `CreditLedgerTest` and `CreditCheckTest` have the edges.

It was also run once on three real nodes of 0.4.0, with the leader's lookup patched out. They stuck, and went to this release one at a time. After `upgrade finish` the day sealed with 3.00 credited once, as did the next, and both exports verified.
