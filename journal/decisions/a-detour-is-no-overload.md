# A detour is no overload

## The problem

On [five machines](../measurements/three-regions.md#faults-one-run-each) at 250,000 attempts a second, the link between the near regions was cut. Clicks were back in 2.3 s, but a quarter were refused
for as long as it lasted, and counts stood still for 8.5 s. Under 1% of loss, up to three quarters were refused. These had different causes.

## The refusals

The detour turns a write's 20 ms of travel into 200. `ItemLimit` knew only the quickest answer of the last minute, so it saw a queue that had stood for 2 s, and cut the limit to 80 ms of work and 1,024 clicks.
A node that sends a shard 8,300 a second then gets 1,024 / (0.25 − 0.08) = 6,000 through. It had a way out, for a limit that costs over a quarter of the rate. This one cost just about a quarter.

| option | verdict |
|---|---|
| Lower that bar | At low rates, a real queue that the equal share keeps standing looks the same. And it learns only by refusing. Not built |
| Forget the quickest answer when a route changes | The next answers are those of the backlog, and would pass for no queue. Not built |
| Have the round trips that place leads follow a route at once | With a-b cut all five nodes are equally near, so leads would move to the relay in its busiest seconds, and back later. Not built |
| **Tell what a detour adds beside the steady figure, and take the way off each answer's time** | Chosen. The limit judges only what is left, and has room for the way on top |

That also gives near and far nodes the same queue. Before, a far node was allowed less of one, and so got less of an overloaded shard. `ItemLimitTest` has both on its model.

## The counts

One machine did not show the 8.5 s, so we went back to that run's logs and probes. Most counts had moved again after 3 to 5 s. But one gateway's clicks took ever longer, up to 3.9 s six seconds
after the cut, and the slow counts were those of some ledger shards, as seen from some nodes. So one tunnel was slow. We take it that its new TCP connection left slow start early and stayed below the rate of
its log entries; no socket was looked at. Three things followed:

| cause | remedy |
|---|---|
| Clicks, batches and reads waited behind entries for a follower that no commit needed | On a detour, entries have a connection of their own. A direct link keeps one for both, which saves packets |
| That follower still answered heartbeats and applied all that it got. So the replica that had warmed in its place went back to storing after 10 s, and counts waited for the late one again | A follower that lacks what was committed a second ago is relieved |
| A delivery that had waited for the detour was stale, and its answer told the source to wait for the next round | After a delivery of over a second, the next leaves at once |

A smaller window for followers that lag would have shortened the shared queue, but also every catch-up over a long way. It was not built.

## Measured on one machine

Five primed nodes with TLS shared 12 cores of a quiet machine, with their data in memory, round trips of 10, 60 and 70 ms, Cubic and 250,000 attempts a second by plain HTTP. Two such clusters ran side by side.
The fault lasted 21 s of 24. **Each row is one run,** and all were exact. [The script](../experiments/detours/sit.sh) and its trace are kept.

| a-b | build | refused, attempts/s | refusals ended after | longest gap in clicks, s | counts stood still, s | clicks' p50 in a, b, ms |
|---|---|---|---|---|---|---|
| Cut | Before | 32,000 | Never | 1.6 | 3.0 | 304, 256 |
| | The way is taken off, and no wait after a stale delivery | 0 | | 2.2 | 4.4 | 222, 212 |
| | Also a connection for entries | 0 | | 2.1 | 3.2 | 220, 210 |
| Loses 1% | Before | 130,000 | Never | 0.5 | 4.5 | 272, 1,281 |
| | The way is taken off, and no wait after a stale delivery | 48,000 | 9 s | 0.6 | 4.5 | 223, 212 |
| | Also a connection for entries | 56,000 | 6 s, and came back | 0.2 | 5.1, then 6.1 | 235, 224 |

Those times of refusals count from the first change of a route. The gain of the rule for stale deliveries is below the noise of where in a round the cut falls. The relief of a late follower was not in these runs; `RegionsTest` shows it.

**The last row's relapse was a bug of the prototype.** Its new connection's bytes were not counted, so the trial of the direct link had too little ballast, and passed.

**Under loss, clicks are still refused for some seconds.** Each of the eight routes leaves only once its own queue has lost two races, and until then the link does carry less than is offered.

## On five machines again

The machines were slower than the first ones, and the build was cb5c8d94, with all of the above. One run each, and exact where checked.

| a-b | longest gap in clicks, s | oldest watermark, s | of the probe's clicks, refused in the worst 5 s |
|---|---|---|---|
| Cut for 25 s | 2.1 | 5.0 | None in a, 8% in b and **27% in c**, from about 10 s after the cut until it healed |
| Loses 1% for 28 s | | **12.4** | 18% in a, **68% in b**, none in c |

**So lasting refusals are not gone there.** In the cut, medians rose from 330 ms to 450 and more, with a way of 200, and the relay was then avoided for holding up packets. So this queue was real, and probably in the relay's network:
it carries all of a-b's traffic twice, in a tunnel on its own cores. Fewer bytes through it would take a follower that passes entries on to its region. That was not built.

Under loss, all routes had left within 6 s. But two passed a trial 6 to 7 s later, and stayed on the lossy link for 11 s more. So a link that was left as slow now waits 20 s for its first trial, which doubles with each relapse.
**That is tested only on the model of `RouteChoiceTest`.** It makes a relapse rarer and no shorter, and a false detour lasts longer.

## The top rate

The same script offered 1.6 million a second by the routing client, to nodes with two cores each. **It decides nothing:** three regions confirmed 1.18 million before and 0.97 after, beside other loads, and no distance only 0.76,
with idle cores, since the generator also carries the packets. No route moved in any of them.

The run after the change does show the uneven leads. One node had 1.97 of its two cores in use and the others 1.2 to 1.5, and a fifth of the limits were in overload. That fits [the estimate](distance.md#the-top-rate)
of 80% for five click shards on four near nodes. Four or eight shards divide evenly.

[Five machines](../measurements/three-regions.md) agree, in one run each. Offered 1.2 million, they confirmed 0.86 with no delays. Over three regions they kept **85% of that with five shards, and 95% with four.**
Four shards also lowered the p99 at 250,000 a second, from 71, 75 and 133 ms to 54, 58 and 117. [Alternating runs](../measurements/three-regions.md#the-releases-code) did not bear that out.

In both runs **the far region's clients were starved,** to under 50,000 a second against 250,000 to 590,000. With no delays that machine got only 118,000, so much of this is a slow generator. But [a model](../experiments/detours/windows.py) of six windows before one node shows the same, and why: a near sender
refills the room that its answer frees before a far one's request can arrive. Of 400 requests a second, each sender 64 ms away gets about 5. Growth by at least a request a round trip hardly helps. Refusing at random from
three quarters of the limit on gives it about 15, and both together about 25, of a fair 67. None was built, since none is a cure, and their cost in rate could not be timed. A share for each sender at the node would be one.

## Left

- A relay that is chosen for silence may have a thin leg, which is left only after the rest of 5 s. In one of 300 simulated schedules, counts so stood for 4.98 s.
- After a second change of cuts, the only relay may lie behind a link that was given up. In 200 simulated schedules clicks and counts then stood for under 5 s. `BadLinkSchedule` allows 6 and 8.
- A link whose queue is full for over a second is left even if overload is the cause. Three routes of 870 did so on thirty machines at 8 million a second.
- Seven more were left within 4 s of a founding, while the nodes shook hands.
