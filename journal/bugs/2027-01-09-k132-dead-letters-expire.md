# Dead letters expire before the time to backfill them is over (open)

K132. **Found by** the independent checks of outside programs and of clients and connectors, made by a model, on 0.4.0.

**How it shows.** The manual allows 14 days to backfill `too_old` dead letters. That of a record from 8 days before was deleted within seconds, with its source's offset committed.

**Cause.** The manual lets Connect create the topic, which then has the broker's retention, by default 7 days. A dead letter keeps its record's timestamp.

**Suggested fix.** Add a step that creates the topic with a `retention.ms` of 15 days or more. The check passed with such a step.

**Test.** `DeadLettersTest.theManualsDeadLetterTopicHasARetentionOfItsOwn`, which only looks for the setting in the manual.
