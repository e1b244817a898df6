# `--retract` overlooked a waiting void if its id had had a click before

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A file voided an id with no time, and the void waited. The row gained a `verdict_id`, was sent again and was retracted, with exit code 0. The id's next click was then void.

**Cause.** [An earlier fix](../clients/2027-01-08-row-that-gains-a-verdict-id.md) counted a waiting void only if the id's story had no click. A stale retry puts a click from over a day ago into the story.

**Fix.** It counts too if the row has no time, since that row may mean the click to come.

**What failed.** At first a void that had expired counted too, as a second check showed (`butNotIfThatVoidHasExpired`).

**What stays.** If the row has gained or lost its time, and so names the id's older click, its waiting void is left in silence. It can't be told from another row's, which a file that was cut down means to keep.
To count every waiting void was tried before, and failed sound retractions. `aRowThatHasLostItsTimeWithdrawsItsWaitingVoid` is the known issue.

**Test.** `VoidFilesTest.orWaitsForAnIdThatHadAClickBefore` failed without the fix.
