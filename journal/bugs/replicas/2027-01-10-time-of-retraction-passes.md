# A void with a time under `retracted_at` voided its click

**Found by** the work on [scores of zero](../voids/2027-01-10-score-of-zero-refuses-a-void.md).

**The promise.** `api.md`: a void is `invalid` if an unknown field's value says that it is none.

**How it shows.** A vendor's export keeps its withdrawn findings, and marks them with a time. Under `retracted` that is refused. Under `retracted_at` it passes for a note, and the click is voided in silence.
So does a time of over 24 characters under `retracted`, such as Python's with microseconds. 0.4.0 reads no such value, and voids them all.

**Cause.** `StrayValue.ofNumber` looks the whole name up, and knows no `retracted_at`. `StrayValue.of` takes any value of over 24 characters for a note.

**Fix.** An ISO date or an epoch time under `retracted`, `retracted_at`, `Retraction Date` and the like refuses the void, whatever its length. An empty value and the times that stand for none still pass.
The rule is narrow on purpose, since each wider one has refused sound voids. So a date such as `05.01.2027` still passes under any name but `retracted`, and so does a time under a name such as `withdrawn_at`.

**Tests.** Four cases of `StrayValueTest.whatSaysNoVoidRefusesAVoidAndNoRetraction` failed without the fix. On a real node, two such voids through the API and one from a file were refused, and one with a null was taken.

## Other spellings, and other words

**Found by** the independent check of clients and files, made by a model. That fix knew only ISO dates and whole epoch times, so pandas' `1803898800000.0` and `3/1/2027` still voided the click.
So did an ISO time under `retracted_at_utc`, and the known `withdrawn_at`.

**Fix.** `Withdrawals` has one rule: the whole name is a word for taking a finding back, with words of time, and the value is a time of these decades.
*Withdrawn*, *rescinded* and *overturned* also count as a flag, and as the value of a name such as `status`. They refuse only a void.

| wider rule | the sound void that it refuses |
|---|---|
| Such a word as the value of any name | `"billing": "withdrawn"`, as [*reversal* once did](../voids/2027-01-10-sound-voids-refused.md) |
| Such a word anywhere in the name | `consent_withdrawn_at`, and a publisher's `withdrawal_date` |
| *Cancelled*, *deleted*, *revoked* or *reversed* too | One whose cause is a cancelled order, a deleted account or a reversed charge |
| Any value with a digit, but for a list of times that stand for none | One whose program writes a time that the list lacks, such as `2147483647` or `2099-12-31` |

**No rule can tell the rest.** `{"action": "void", "cancelled_at": "2027-01-05"}` comes from a vendor that has cancelled its finding, and from a shop that voids the clicks of cancelled orders.
The bytes are the same, and one must be refused and the other taken. So no test is marked as expected to fail: either result is wrong for one of them.

**Tests.** 18 more cases of `whatSaysNoVoidRefusesAVoidAndNoRetraction`, and 17 of `aVendorsEvidencePasses` for the other side. On a real node, the check's script had 33 clicks voided before the fix, and none after.
