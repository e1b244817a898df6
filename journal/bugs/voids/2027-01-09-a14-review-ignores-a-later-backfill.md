# A rule didn't void again what its review had retracted

A14. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** After a mend or restore, a rule's review retracts a void, since its burst is within the limit. A backfill then takes the burst past it, as when it brings the clicks that the restore lost.
The rule counted the clicks as voided, and they stayed billed. The review did not run it.

**Cause.** `Review` takes a minute for settled after 24 h, though a backfill can add to it for 14 days. The rule's void for a click had one fixed id, and a retracted id stays so.

**Fix.** A shard now tells a rule that its repeated void is retracted. `SentOutbox` looks up who did that. If it was the rule alone, the rule logs those clicks as a further round, whose ids have one more zero before the time.
The round is logged before it is sent, like any outbox, so a deposed leader can't give a void that the rule's retraction misses. It begins once the upgrade is finished.

| option | why not |
|---|---|
| Settle minutes after 14 days, as the review suggested | A click that is wrongly void would stay off the bill for two more weeks, and each rule would need a timer for one more review |
| An id with a suffix | Only the present form was kept from senders, and replicas count withdrawals by it |

Neither was built. A click that escaped under 0.4.0 is voided by the rule's next review, if it has one.

**Test.** Three cases of `RuleLifeTest`, on a real click shard and control replica in one process. It was not shown on a running cluster.
