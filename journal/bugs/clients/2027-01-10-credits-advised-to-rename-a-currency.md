# `credits send` advised a renaming that doesn't help

**Found by** the independent check of the README and users' files, made by a model. It came with [naming a rejected currency's column](../voids/2027-01-10-sound-voids-refused.md).

**How it showed.** A credit with a converted amount and `ccy` of `EUR` is refused with "if the amount is already converted, rename that column". Renamed to `original_ccy` or `was`, it is refused in the same words.
Under the name `note` it passes. No money is wrong.

**Cause.** `Upload.Sent.inItsOwnTerms` gives one advice for clicks and credits. A click's currency is taken only from a few names, but a credit's from any column except `note`.

**Fix.** It says to name the right currency in a column `currency`, which holds for both, and is what the API advises.

**Test.** `RoughSendingTest.aRejectedCurrencyIsNamedByItsColumn` expects the new words. It was not run without them. The finder followed the advice with a file of credits.
