# The resend of an unchanged retry hid a later click, or listed plain rows

**Found by** the [independent check of the resend by replay](../../measurements/check-of-the-resend-by-replay.md), made by a model. It takes lost history.

**How it showed.** The shard has 2,100 clicks from hour 0. Only their unchanged retries of hour 1 are lost, and the resend is at hour 20.

| clicks | outcome |
|---|---|
| 100 of time 0, whose ids are used again at hour 30 | The retries are stored, though the command calls them known. All 100 new clicks are answered `duplicate`, and are never billed |
| 2,000 of time −6 | All are listed as unclear, and the command exits with 1, though each is billed rightly |

It showed in 2 of 2 runs on three nodes. It held with no loss, and on the code before the resend by replay.

**The cause.** `IdResend.isLink` takes any lost retry of the last horizon that is later than the stored attempts. With a new stamp it holds the id's horizon open until hour 44, not 25. If it is too old to store, it is listed.

**Fix.** The storing of retries was undone before it reached a release, so the resend stores no retry. What that leaves open is in [the repeat of a listed retry](2027-01-10-repeat-of-a-listed-retry.md).
Storing only the retries whose event time is later than every stored attempt's [was tried too](2027-01-10-repeat-of-a-listed-retry.md), and hid fewer clicks, but some.

**The script** is [stored_retry.py](../../experiments/check-of-the-resend/stored_retry.py). In [a later check](../../measurements/check-of-the-last-resend.md) it held on three nodes: all 2,100 retries were known, nothing was listed, and all 2,200 clicks were billed.
A resent *click* [still hides a later one](2027-01-10-resent-rows-act-from-their-new-stamp.md) in this way.
