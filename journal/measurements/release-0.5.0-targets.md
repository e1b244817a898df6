# 0.5.0 against the design's targets

The target is all of Lanternfield on five 4-core machines in three regions, and growth in place to thirty. [The comparison](release-0.5.0-figures.md) has the click path on one machine,
and [the jobs](jobs-at-two-sizes.md) their own targets.

| target | result | what stands in the way |
|---|---|---|
| p99 at the peak: 50 ms near, 130 far | Java client: **56 to 67 near, missed;** 118 to 125 far, met. Plain HTTP: **78 to 174, and 214 to 230, missed** | A click needs two round trips, whose own p99 was [22 to 49 ms](three-regions.md#the-releases-code) on those machines. A plain request also waits for the slowest shard |
| 200 ms with a near region lost | 136 to 199 in the other near region; **209 to 265 in the far one, missed** | Its click then takes two round trips of 70 ms, and [its median is 157](three-regions.md#faults) |
| Any region, link or two machines fail: nothing lost, no operator, clicks in 3 s, counts in 5 | Met for a region, a cut link and 1% loss: [at most 2.1 and 4.9 s](three-regions.md#faults). With 500 million ids, a killed leader cost [0.6 and 2.2 s](../decisions/table-of-ids-aside.md#measured) | The two were not run together: five such disks can't hold a full day of ids. On slower machines, a lossy link once [held counts for 12 s](../decisions/a-detour-is-no-overload.md#on-five-machines-again) |
| Offered three times its top rate, it confirms 90% | **101, 82 and 89%: missed in two runs,** as JSON with the data in memory. [From the Java client and on disk](release-0.5.0-figures.md#the-first-sitting-past-the-top) it fell to a third at worst | All cores are busy, and [refusals take some of them](../decisions/what-feeds-an-overload.md#the-generators-heap) |
| A modest sender doesn't notice | **Missed:** a p99 of 334 and 573 ms. Just-started nodes once gave 2.3 s and 42 refusals | Its requests' threads [wait for the flood's cores](../decisions/fair-tokens.md) |
| A day seals within a minute of its cut | Met on thirty machines: [13, 23, 38 and 46 s](thirty-machines-0.5.0.md) | Not run on five, whose disks can't hold a day |
| Every job works on such a day | `verify` passed 500 million attempts. The others are [scaled from 25 million](jobs-at-two-sizes.md), and take up to about an hour | No job but the seal ran on a whole day |
| A lost machine's replacement votes within an hour, at any age | The bytes before its vote are the same at 5 and 50 days. By arithmetic it takes [37 minutes nearby, and **110 over 60 ms**](../decisions/recent-days-first.md#measured) | A far copy gets 58 MB/s, which its streams' windows limit |
| 12.5 million a second on thirty machines, with a p99 of 100 ms | The rate is met, also with one killed. **The p99 is missed: 127 ms, and 8.1 s with one killed** | A dead or avoided node's shard goes [whole to one other](thirty-machines-0.5.0.md#125-million-a-second), which then has too few cores |
| The main job within twice its limit | **2.9 times:** 209 s against 72 | [The cores](thirty-machines-0.5.0.md#where-the-time-goes-in-the-release), of which the network's tunnel takes a fifth |

Not built: nodes that keep [only three days](../decisions/three-days-on-the-nodes.md) beside buckets, and a restore or a growth that [serves before the old days are back](../decisions/recent-days-first.md#not-built).
