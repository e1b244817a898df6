# `retract_if_found` was stored with no void there (K56)

**Found by** the independent check of billing, made by a model, with its random driver. One request had a void that was rejected as ambiguous, and then
`retract_if_found` with its key. The retraction was stored, and cancelled the corrected void that came later. In two requests it got `no_void`.

**Cause.** `VerdictScreen` guessed what a request's earlier verdicts would do: any void that it let through counted as a void. That was a second, partial
copy of the rules. The property test found that it was also wrong about the limit of 100 waiting voids, which a retraction in the same request makes room under.

**Fix.** The screen tries each id's verdicts out on a copy of its history, with the real rules (`Verdicts.Rehearsal`). It goes id by id, so one history is in
memory at a time, and reads none for an id with a single void that finds its click. Nothing changes in the log or in applying it.

Storing a request in waves, one for each dependent verdict, would need no copy. But 10,000 verdicts on one id would take 10,000 log entries.

**Left.** The screen sees the applied state. Verdicts of *other* requests that are still queued are concurrent, and count as later.

**Test.** `VerdictRequestsTest`: random requests on one shard against their items in turn on another.
