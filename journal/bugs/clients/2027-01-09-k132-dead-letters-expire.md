# Dead letters expired before the time to backfill them was over

K132. **Found by** the independent checks of outside programs and of clients and connectors, made by a model, on 0.4.0.

**How it showed.** The manual allows 14 days to backfill `too_old` dead letters. That of a record from 8 days before was deleted within seconds, with its source's offset committed.

**Cause.** The manual let Connect create the topic, which then has the broker's retention, by default 7 days. A dead letter keeps its record's timestamp.

**Fix.** The manual creates the topic, with no limit of time or size. Fifteen days would not do for a void, which can be sent again for 60. The sink can't check the topic, since Connect gives it no address of a broker.

**Test.** `ClickLedgerSinkTaskTest.theManualsDeadLetterTopicNeverExpires` reads the manual. Both checks' scripts pass on a real broker, once their connectors have [the newly required settings](2027-01-09-a6-workers-consumer-settings-lose-records.md).
