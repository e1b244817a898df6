# The ledger publishes every 1.5 s up to the peak

**Problem.** At 250,000 attempts a second a click took up to 9 s to reach a dashboard or the ad server's spend. An ad that spends its budget in a minute overshoots by 15%.

The interval is a trade: a longer one folds more clicks into each entry, and entries are kept for ever. It rose to 9 s from about 170,000 attempts a second.

| three nodes, 250,000/s for 80 s, one run each on a busy machine | 9 s | **1.5 s** |
|---|---|---|
| Freshness p99, s | 8.8 | 2.2 |
| Publishing, summing and merging on three replicas, ns an attempt | about 320 | about 350, in a run where other work was up to a quarter cheaper |
| All disks at the end, bytes a click over three nodes | 152 | 159 |

So the short interval costs about 2 bytes an attempt on each replica, and only in the peak's half hour: below 50,000 a second it was 1.5 s already.
Most ads are clicked less than once in 9 s, so waiting folded little.

The interval now starts to rise at 40,000 deltas a second for a ledger shard, and reaches 9 s at 200,000. There the cores are the limit, and more ads repeat. A storm of late clicks
is now known by its rate of revisions, since a count for each round would depend on the interval.

## A storm no longer waits

In a storm of late clicks a shard published every 45 s, to fold more revisions into each entry. Meanwhile all spend stood still, on-time clicks' too, since they share the watermark.

We had assumed that the wait saved most entries. These are distinct windows a second, for 150,000 clicks a second drawn from 3 million Zipf ads, which is the peak without its viral ad:

| the clicks' times spread over | 1.5 s | 6 s | 9 s | 45 s |
|---|---|---|---|---|
| An hour, as in the generator's storm | 95,000 | 82,000 | 78,000 | 62,000 |
| One minute | 56,000 | 42,000 | 38,000 | 23,000 |

So 45 s saved a third of a storm's entries, and the longest interval that keeps spend under 10 s old would save a seventh. That isn't worth a state of its own, and the rule is gone.
A storm is paced by its rate like all else. It costs half as many entries again while it lasts, and never more than one for a click.
