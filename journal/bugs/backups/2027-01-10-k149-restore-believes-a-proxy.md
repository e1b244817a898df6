# K149, K150: a restore believed a proxy's 404, and ended at one 408

**How it showed.** An ingress before the bucket answered every call with its own 404 page for 3 s. At a sealed day's file the restore exited with 0 and called
the file lost, and that cluster could not seal. At a ledger file it advised an older snapshot. One 408 ended a restore.

**The cause.** A download begins with a HEAD, whose answer has no body, so the SDK turns any 404 into "no such key". The earlier fix for a cut 404 never saw it.
And `isRefusal` listed the statuses that may pass, so each new one was a new bug: this was the fourth.

**The fix** turns the rule round. An answer is final only if the bucket itself gave it, which its error code shows. 403, 409, 412 and 413 are final without one, since
the status says it all. An object is absent only if a GET gets `NoSuchKey`. A read that gets 200 with an HTML page is a failure that may pass: it had counted as a damaged object or an empty listing.

| option for the HEAD | why not |
|---|---|
| Pause between the three readings | Any pause is shorter than some outage |
| Always GET one byte | An archival class refuses that, and colder classes bill it |
| Confirm by a listing | It costs about twelve GETs |
| Require `x-amz-request-id` | Not every store sends it |

It costs one more GET for each object that is really absent. A proxy that answers reads with 200 and plain text still looks like damage.

**The tests** are in `S3FaultsTest`. Nine of their ten cases fail without the fix; the other is the cut 404 of before.
