# A billed backlog that was sent again stopped all sealing

K98. The independent check of sizes found it, on 0.4.0.

**How it showed.** A million clicks with ids and sources of 128 characters were billed, and then sent again as a backfill. With `recount.memory=256m` and
`recount.spill=100m`, every pass of the recount ended, and its last step failed with "Out of Memory Error" beside 67 GiB of free disk. It began again and
failed again, so no later day sealed. `waiting_for` said only "running on node 1".

**Cause.** Each backfilled repeat carries its old row. The passes are divided until they fit, but `CarriedRows.write` joined their rows in one
`SELECT DISTINCT ... ORDER BY position`. And `Recounter` reported a failure for one poll only, after which the next recount was running.

**Fix.** The rows are sorted by ranges of positions, and a range that runs out of room is halved. One thread then joins the sorted files in order, which needs no spill.
A row group now has 32,768 rows in place of 122,880, since the writer holds a whole one in memory. `waiting_for` keeps the last failure until a recount has ended well.

The file's columns and order are as before, and only the recounting node makes it. So the fix needs no format, and works before `upgrade finish`.

**Cost.** The rows are written once more, so they must fit on the disk three times, where it was twice.

**Not chosen.** Merging the passes' files as streams in Java would need one open result for each pass, and there may be a thousand. Planning the ranges from
the rows' sizes would need a second estimate beside the halving, which must exist anyway. Neither was built.

**Tests.** `CarriedRowsTest` writes 600,000 long rows with 128 MiB and no spill. Without the fix it fails with the same error.
`SlowRecountTest.theNextRecountDoesNotHideWhyTheLastFailed` covers the message. The check's script passes on a real node, with and without its trigger.
