# `--retract` overlooked a waiting void if its id had had a click before

**Found by** the independent check of the clients, made by a model.

**How it showed.** A file voided an id with no time, and the void waited. The row gained a `verdict_id`, was sent again and was retracted, with exit code 0. The id's next click was then void.

**Cause.** [An earlier fix](2027-01-08-row-that-gains-a-verdict-id.md) counted a waiting void only if the id's story had no click. A stale retry puts a click from over a day ago into the story.

**Fix.** It counts too if the row has no time, since that row may mean the click to come.

**Test.** `VoidFilesTest.orWaitsForAnIdThatHadAClickBefore` failed without the fix.
