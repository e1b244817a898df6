# The manual's audit SQL mixed the shards' positions

**Found by** two independent checks, of billing and from outside, both made by a model.

**How it showed.** On three shards with 300 clicks and 90 voids, the SQL of `docs/audit.md` gave 257 clicks for a right seal of 210.

**Cause.** Each shard counts its own positions, and the SQL joined and grouped all shards' rows by `position` alone. Two voids at one position of two shards
passed for a tie, and both were dropped. The property test had one shard, and the system tests had too few voids for two to meet.

**Fix.** A row's key is now its `click_id` and `position`, since an id's rows are all in one shard.

The query in `docs/explain.md` had never been run by a test. It had a mistake of its own: for a window of an earlier day it listed a retry as a click, if the
click itself lay before the export's first file. An export can only judge what its period stored, voided or reinstated, so the query now lists just those.

**Cost.** None.

**Test.** `RecountPropertyTest` runs both pages' SQL as printed, through `ManualSql`, on exports of three shards whose positions recur, with voids, whole old files and carried
rows. It holds the total, each advertiser's total and the listed causes against the model. Both mistakes failed it before the fix.
