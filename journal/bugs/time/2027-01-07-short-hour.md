# Hours overlapped where the clocks change by half an hour

**Found by** the independent check of the clients, made by a model.

**How it showed.** With `billing.zone=Australia/Lord_Howe`, in the night of a change, the counts by hour had a row that began at 01:30+11:00, inside the hour
before it. In the console the bar of 60 clicks opened to 30, and the bar of 30 to 60. Totals and bills were right.

**Cause.** The server and the console both rounded a minute down by that minute's own offset. Just after such a change, this gives a time before the change.
The console also found an hour's end by looking 90 minutes ahead, which skips an hour of 30.

**Fix.** The short hour begins at the change. I first meant to begin an hour at every change. That would have split an hour in Pacific/Chatham, whose clocks move by a whole hour
at a quarter to, and whose rows were right.

**Test.** `ConsoleTruthTest.anHourThatAClockChangeShortensBeginsAtTheChange`, seen failing on the row's start. **Cost.** One more lookup of an offset for each hour read.
