# After a lost answer, `credits send` says that it credited nothing (open)

**Found by** the independent check of clients behind proxies, made by a model.

**The promise.** `credits.md`: the preview gives the sums that sending would. `api.md` allows a new item to be answered `duplicate`, and tells senders to
treat the two alike. This command doesn't.

**How it showed.** One connection broke between a batch and its answer. `credits send --apply` entered 20 new credits of 2,000 USD in all, printed
"0 accepted, 20 duplicate" and "credited 0.000000 and charged 0.000000 USD, to 0 advertisers", and exited with 0. A last line gave the 2,000 USD as the duplicates' sum.
It showed in two runs of two, and not without the break.

The bill is right. But that is the report of a file that someone had sent before, so it misleads whoever books the sum, or takes the ids for used and chooses new ones.
By the code, "the new clicks cost" of `backfill --apply` errs likewise.

**Cause.** `Delivery` knows that the first try is in doubt, but `despiteEarlierTry` marks only rejections. `CreditUpload.Rows.settle` and `BackfillCommand.Rows.settle` add up only `ACCEPTED` rows.

**Suggested fix.** With `--apply`, lead with the sum of all confirmed rows, each id once, as what the file has entered now or earlier. That also holds when a proxy or a node did the repeating.
A duplicate that follows a try in doubt could also get a code, as a hedged one does, so that the report can say that it may be new.

**Script.** `system-tests/src/test/resources/known-issues/connectors/lost_answer_credits_nothing.py`.

**Expected to fail:** `SendingIssuesTest.creditsWhoseAnswerWasLostAreInTheReportedSum`.
