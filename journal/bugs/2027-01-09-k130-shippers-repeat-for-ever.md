# Fluent Bit and syslog-ng can repeat one batch for ever (open)

K130. **Found by** the independent checks of outside programs and of clients and connectors, made by a model, on 0.4.0.

**How it shows.** Both had the manual's settings. Fluent Bit 4.2.8 takes an answer of over 4,096 bytes for a failure, and about 110 duplicates make one. Each repeat is all duplicates, so it never ends.
syslog-ng repeats a batch that gets 413, as one with over 10,000 bad lines does, and sends nothing behind it. No alert fires, and the waiting clicks grow too old.

**Cause.** `on_rejected=continue` changes only the status. `Gateway.reply` still lists every result, and `ParsedBatch.add` still refuses a request with too many invalid items.

**Suggested fix.** With that option, answer with the counts and the first few results, and only count further invalid items. That has not been tried. With `batch-lines(10000)`, syslog-ng passed the check.

**Test.** `SendingIssuesTest.aShippersAnswerFitsInWhatFluentBitReads` and `noNumberOfBadLinesHoldsUpAShippersGoodOne`. Neither runs a shipper.
