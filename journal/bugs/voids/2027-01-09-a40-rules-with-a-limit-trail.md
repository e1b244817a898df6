# A rule with a limit can trail by minutes, or fail (open)

A40. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Over tens of millions of clicks, late ones delay its voids by minutes, where the manual promised seconds. Past 500,000 bursts over its limit it fails. No bill is wrong, and `checked_through` shows the delay.

**Cause.** A rule keeps only the bursts that are over its limit, and a count for each of 2^24 hash buckets. If a new click's bucket is crowded, `BurstCounter.countEarlier` asks the shards for the earlier clicks of its burst.
A shard can search only by a range of event time, so it reads every click from the oldest such burst's minute to the newest's, 16,384 to a request. One late click beside a timely one thus costs all the clicks between them.
If the burst is over the limit, `Sweep` reads them once more to void it. A pass is one piece, so the timely clicks' voids wait too.

**Measured** on one node, on three cores that other work shared. It had 10 million lone clicks of six hours, and a watching rule with a limit of 5. Each request had a timely burst and a late one, and each age was tried three times.
The delay grows by about 0.5 s for each million clicks between the two. Six hours at the design load have 500 million; that size was not run.

| the late burst's age | none | 1 h | 3 h | 6 h |
|---|---|---|---|---|
| until both were voided, s | 0.9 to 1.1 | 1.9 to 2.1 | 3.1 to 3.4 | 5.9 to 6.0 |

**No fix was built.** These were weighed, by reasoning:

| option | why it doesn't do |
|---|---|
| Search only the minutes that have such a burst | It helps while they are few. Once a count has needed [slices](2027-01-08-limit-rule-fails-on-harmless-clicks.md), all buckets are crowded, and the design load's 1,250 late clicks a second reach all 360 minutes in each pass |
| More buckets, or exact counts | They grow with the clicks, 2 billion a day, in the heap of the control shard's leader |
| Void timely bursts first | A rule's logged place is one position in each log, and the late clicks' voids would trail all the more |
| An index by minute, ad and source on each click shard | It would do, but is a new stored format that every click pays for |

**The failure** is a stated limit. It keeps a rule from ending each leader in turn for lack of memory. The error names it, the preview fails alike, and the voids so far stand.

**Test.** `RuleMemoryTest.aLateClickDoesNotHaveAllClicksSinceItsMinuteReadAgain`, expected to fail.
