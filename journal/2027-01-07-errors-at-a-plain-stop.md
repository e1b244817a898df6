# A plain stop was logged with errors

**Found by** the independent checks, made by a model, in the logs of nodes that got SIGTERM under load.

**How it showed.** `ERROR work that nobody waits for failed`, with a `RejectedExecutionException`, for each request under way. Nothing was lost: those senders had no answer, and retried.

**Cause.** A shard's answer came after the HTTP server had stopped its threads.

**Fix.** Such an answer is dropped. Any other rejection is still logged.

**Left.** A `ClosedByInterruptException` was also reported around a stop. It was not reproduced, and its source is not known.

**Test.** `LateAnswerTest`. A first test, which stopped a real node whose peers were down, passed without the fix.
