# A node that had lost its leads pulled the time past a backlog

**Found** by reading, while [the hold of old clicks](../time/2027-01-07-old-clicks-hold-the-pull.md) was bounded.

**How it showed.** In the test, after a stop of three days, a backlog rightly held the cluster time back. Then the lead moved to another node. A minute later the time leapt, and the backlog was `too_old`, though its sender had never paused.

**Cause.** A node keeps the goal that live clicks have shown it until it leads in a new term, but what a backlog holds back lasts only a minute. A node that led nothing had the one without the other, and all nodes follow the latest time.

**Fix.** A node takes a step only within 15 s of a click that it was offered. That [left 5 s](2027-01-10-pull-passes-a-waiting-backlog.md), which a wider rule has closed.

**Cost.** If the only sender retries every 50 s, some steps take 100 s instead of 60.

**Test.** `ClockCatchUpTest.aNodeThatHasLostItsLeadsDoesNotPullPastABacklog` failed without the fix. It was shown only in that model.
On three real nodes, pausing two in turn for 15 s lost nothing with the fix, but nor did it on 0.4.0, perhaps since their leads came back within the minute.
