# After a lost answer, `credits send` said that it had credited nothing

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** `credits.md`: the preview gives the sums that sending would. `api.md` allows a new item to be answered `duplicate`, and tells senders to
treat the two alike. This command doesn't.

**How it showed.** One connection broke between a batch and its answer. `credits send --apply` entered 20 new credits of 2,000 USD in all, printed
"0 accepted, 20 duplicate" and "credited 0.000000 and charged 0.000000 USD, to 0 advertisers", and exited with 0. A last line gave the 2,000 USD as the duplicates' sum.
It showed in two runs of two, and not without the break.

The bill is right. But that is the report of a file that someone had sent before, so it misleads whoever books the sum, or takes the ids for used and chooses new ones.
By the code, "the new clicks cost" of `backfill --apply` errs likewise.

**Cause.** `Delivery` knows that the first try is in doubt, but `despiteEarlierTry` marks only rejections. `CreditUpload.Rows.settle` and `BackfillCommand.Rows.settle` add up only `ACCEPTED` rows.

**Fix.** Nobody can tell which duplicates are new, since a node or a proxy may have done the repeating. So when `--apply` meets credits that were there already, it reports what all the rows have entered, now or earlier, each id once.
The JSON has those sums in `confirmed`, and its older fields keep their meaning. A backfill's duplicate may have another cost than its click, so `backfill --apply` gives a range.

**Tests.** `RoughSendingTest.creditsWhoseAnswerWasLostAreInTheReportedSum` and `aBackfillsDuplicatesAreInTheMostThatItMayHaveCost`. The check's script passes.
