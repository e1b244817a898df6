# `credits send` advised a renaming that doesn't help (open)

**Found by** the independent check of the README and users' files, made by a model. It came with [naming a rejected currency's column](2027-01-10-sound-voids-refused.md).

**How it showed.** A credit with a converted amount and `ccy` of `EUR` is refused with "if the amount is already converted, rename that column". Renamed to `original_ccy` or `was`, it is refused in the same words.
Under the name `note` it passes. No money is wrong.

**Cause.** `Upload.Sent.inItsOwnTerms` gives one advice for clicks and credits. A click's currency is taken only from a few names, but a credit's from any column except `note`.

**A fix to try.** Say "call it note", which holds for both.

**Test.** None yet. To see it, preview a file with the header `credit_id,advertiser_id,amount_micros,kind,reason,was` and the row `k,1,5,goodwill,r,EUR`.
