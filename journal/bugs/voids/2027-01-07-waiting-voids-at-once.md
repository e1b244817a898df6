# Requests that came at once passed the limit of 100 waiting voids

**Found by** an independent check, made by a model, as a lead.

**How it showed.** Twelve requests at once, each with 100 voids of one unknown id, left 900 waiting on three real nodes, and 800 in a second try. Sent in turn they left 100.
No bill was wrong, but an id's history is read and written whole for each verdict, and the limit is what bounds it.

**Cause.** `VerdictScreen` counted the applied state and its own request, but not the requests that were still on their way through the log.

**Fix.** The leader counts those too (`QueuedWaits`). If a void would fit only without them, its message is refused as overloaded, and is judged when it comes again.
Rejecting it would be wrong, since the queued voids may be its own first try, or never be stored. Nothing changes in the log or in applying it.
The same twelve requests now leave 100.

**Cost.** Near the limit, the other verdicts of that message get `retry` too.

**Test.** `VerdictBordersTest.requestsThatComeAtOnceDoNotPassTheLimitTogether`.
