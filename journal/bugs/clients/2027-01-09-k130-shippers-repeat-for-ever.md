# Fluent Bit and syslog-ng could repeat one batch for ever

K130. **Found by** the independent checks of outside programs and of clients and connectors, made by a model, on 0.4.0.

**How it showed.** Both had the manual's settings. Fluent Bit 4.2.8 takes an answer of over 4,096 bytes for a failure, and about 110 duplicates make one. Each repeat is all duplicates, so it never ends.
syslog-ng repeats a batch that gets 413, as one with over 10,000 bad lines does, and sends nothing behind it. No alert fires, and the waiting clicks grow too old.

**Cause.** `on_rejected=continue` changed only the status. The answer still listed every result, and `ParsedBatch.add` still refused a request with too many invalid items.

**Fix.** With that option, an answer with status 200 has the counts and 1,500 bytes of results, rejections first. Invalid items past 10,000 share one text, and refuse nothing. An answer with a `retry` stays whole: a shipper repeats
the batch either way, and a program that repeats only the listed items would lose the others.

**Cost.** A program that uses the option and reads `results` no longer finds every rejection there.

**Tests.** `GatewayTest.aShippersAnswerFitsInWhatFluentBitReadsAndStillTellsOfARejection` and `noNumberOfBadLinesHoldsUpAShippersGoodOne`. Both scripts with the real syslog-ng 3.38 pass, one with 200,000 bad lines.
So did the manual's configuration over TLS, with random bytes among the lines.
Fluent Bit was not run again, since neither Debian nor conda-forge had it; its script then checks only the answer's size. By its source it drops a batch on 401 and 403, which the manual now says.
