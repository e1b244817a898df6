# A plain stop was logged with errors

**Found by** the independent checks, made by a model, in the logs of nodes that got SIGTERM under load.

**How it showed.** `ERROR work that nobody waits for failed`, with a `RejectedExecutionException`, for each request under way. Nothing was lost: those senders had no answer, and retried.

**Cause.** A shard's answer came after the HTTP server had stopped its threads.

**Fix.** Such an answer is dropped. Any other rejection is still logged.

**The same for downloads.** Such an error was seen again, with `Router$LeaderCall` in its stack. The next piece of a streamed answer came after the stop, and is now dropped too.
That cause comes from reading, since I did not have the log. Twelve stops of real nodes under clicks, voids and short reads, with no download, logged no such error before the fix.

**Left.** A `ClosedByInterruptException` was also reported around a stop. It was not reproduced, and its source is not known.

**Test.** `LateAnswerTest`, for an answer and for a piece; both failed before. A first test, which stopped a real node whose peers were down, passed without the fix.
