# The page of a minute named the typed time as its watermark

**Found by** the independent check of the clients, made by a model. A void was received at 17:10:57. As of 17:10:58 the console showed its click as billable, under "Voids are marked as of the watermark 17:10:58". The last publish before that time had the watermark 17:10:53.

**Cause.** `explain/window.js` chose the revisions up to `as_of`, and gave `as_of` itself as their watermark.

**Fix.** It asks the minute's counts for the watermark at that time, as the dashboard does, and names that one in the notice, the revisions and the raw clicks.

**Cost.** One more small read when the page shows an earlier time.

**Test.** `ConsoleTruthTest.aMinuteNamesTheLastWatermarkBeforeTheTimeThatWasTyped`.
