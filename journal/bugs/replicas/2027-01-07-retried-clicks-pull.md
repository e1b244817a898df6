# A few retried clicks pulled the cluster into the future (K10)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** All nodes restarted with wall clocks three days ahead. A sender with the right time sent 100 clicks a second, and one in
2,000 was dated two days ahead. After 15 minutes 43 of 87,600 clicks had pulled the cluster 47.9 h ahead, and today was sealed.

**Cause.** The pull went to the time that a tenth of the recent *attempts* had reached. A right click is offered once, and an early one until
it is taken. The model behind the rule sent the phones' clicks only once.

**Fix.** `Pull` replaces the one line in `NodeClock.tick`.

- `EarlyClicks` remembers the early clicks, so that each counts at its first offer only. Past 16,384 it samples all clicks by hash, since a
  true outage at full rate has 22 million in 15 minutes. A Bloom filter would fill up, and then count no early click at all.
- The tenth must hold for a sixtieth of the leap, or 5 minutes. A new leader has seen none of the retries that have piled up, and for 10 s they
  all look new. A node also forgets what it saw in an earlier term.
- A tenth is at least five clicks.
- A sender that sends nothing past its oldest refused click is one click in fifty, and used to pull by its retries. It now pulls, to the *oldest*
  refused click, when no valid click has come for a sixtieth of the leap, or 15 minutes.

**What failed.**

- Counting distinct clicks within the 10 s, which was the first idea. Phones that are retried for an hour are a tenth of those too.
- A twentieth in place of a sixtieth: the oldest-first sender of the existing test needed over 2 h for three days.
- Counting each click once for good left the newest tenth of a backlog waiting. They had been counted, and the clicks that the running time
  released broke each silence. So the count begins anew after each leap.
- Five minutes for every leap. The control of the backlog's script sends 12 h at a time, and was not through after 25 minutes. After a first leap the wait is now
  30 s (`aBacklogThatComesInPartsOfHoursIsThroughInMinutes`).

**What remains.** With wrong machines after a full stop, a node that gets nothing but wrongly dated clicks for 15 minutes follows them. Nothing
tells that from a true outage. Sparse right traffic allows a lead of at most 60 times its longest gap.

**Costs.** Traffic that begins more than 15 minutes after the start waits up to 5 minutes more, and a lone click up to 15. While the time lags and
a click is early, each attempt costs a checksum. With no lag nothing changed.

**Tests.** `ClockCatchUpTest.wronglyDatedClicksDoNotPullHoweverOftenTheyAreRetried` and `aNodeThatLedForAMomentDoesNotPullByWhatItSawThen`.
