# While the cold disk hung, an idle click shard held up every rule

**Found by** [a reading](../replicas/2027-01-07-hung-files-keep-the-lead.md), made by a model. It was shown with a real click shard and control shard in a test, and not on a cluster.

**How it showed.** The file of a shard's last row gave no answer. New clicks that a watching rule matched stayed billed until it did.

**Cause.** Each pass asks each shard for [the mark of its last row](../lost-history/2027-01-07-rule-skips-clicks-after-a-fork.md), and fails if one can't give it. After `retention.hot` with no row, that is a read from the cold disk.

**Fix.** Such a row ends its segment, so its stamp is in memory. A mark now keeps the stamp and the hash of the click id apart. If the read is refused, the shard gives the stamp alone, and only stamps are compared.
Marks belong to format version 2, which is unreleased.

**Options that lost.** To give no mark would hide a fork. To keep the last mark while a shard has no new row would stall the rule at its first new one.

**Cost.** While that file hangs, a fork goes unseen if both histories have a row of the same millisecond at that position. That takes a clock that stands still, such as the manual one.
A pass may wait 2 s for each refusal. A file that is missing or damaged still holds up the rules until it is back, since that failure is what starts its repair.

**Tests.** `RuleAfterForkTest.withNoForkItGoesOnWhileTheFileOfTheLastRowHangs` failed before. `aFileThatHangsHidesNoFork` guards the fix.
