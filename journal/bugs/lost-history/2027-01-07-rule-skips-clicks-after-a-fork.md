# After a fork, a watching rule skipped clicks

**Found by** an independent reading of the fixes, made by a model. It was shown with a real click shard and control shard in a test, and not on a cluster.

**How it showed.** A click shard loses rows that a rule has passed, while the control shard keeps its history. New clicks get those positions, and stay billed though the rule matches them.
A retraction of the rule also left the voids that lay before the position of its first lost void.

**Cause.** A rule's progress is a log position in each shard, and nothing said which history that counts in.

**Fix.** A pass logs a hash of the last row before each end. The next pass, or a retraction, asks for it again, together with the hash at the new end. If it differs, the rule starts over, or the retraction searches the whole logs.

**Options that lost.** Noticing that a log has become shorter misses a winner that has caught up. A review after the next seal comes a day late, and only if some replica copied a checkpoint.

**Cost.** Each pass asks each click shard one more question, about once a second for each watching rule. Nothing is on a click's path. A rule that starts over shows `applying` again, and its figures then lack
clicks that are over 60 days old. It needs format version 2.

**Test.** `RuleAfterForkTest`.
