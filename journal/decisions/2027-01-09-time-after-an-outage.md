# Time after an outage or a restore

The pull that this page designs was [replaced in 0.5.0](2027-01-10-leap-after-a-full-stop.md).

The rules for ending a lag were patched in three releases, and each patch left a new case. This page starts from what must hold, for stops of 10 minutes to 13 days,
with 5% of clicks up to 6 h late, several senders, repeats of whole requests, and live traffic beside them.

1. A backlog that is sent in the order of arrival is billed whole. Nothing that a lost cluster had confirmed gets a final refusal.
2. A gap can be replayed before it is accepted.
3. After a plain outage, live clicks are confirmed again within a stated time, with no operator.
4. Every seal that a gap reaches names it.
5. One wrong clock moves nothing.

## One inequality

At the cluster time T, a click is valid from T − 24 h to T + 5 min. A sender whose backlog has reached F still holds clicks from F − 6 h on. With half an hour for inexact order, the first demand is

    T ≤ F + 17.5 h, for every sender.

All rules are ways to learn the least F:

| the sender | what shows its F |
|---|---|
| Waits on `retry` | It is past T, so T of a minute ago stands for it |
| Is sending | A crowd of new clicks: a hundredth of all, and at least five, within 30 minutes. Repeats show nothing |
| Waits for one shard, or sends to other nodes | Nothing. [F stays where it was last seen](../bugs/voids/2027-01-10-pull-passes-a-waiting-backlog.md) |
| Has yet to begin its replay after a restore | Nothing. F is the snapshot's time until the operator says otherwise |

## What can't both hold

**1 and 3.** A live click needs T within 5 minutes of the present. So while any sender is over 17.5 h behind, no T suits both, and how long that lasts is up to that sender.
We delay. The stated time is 15 minutes, plus a minute for each step, plus what the slowest backlog needs to get within 17.5 h.
A steady hundredth of day-old clicks is a backlog that never gains. [It holds the time for a day](../bugs/time/2027-01-07-old-clicks-hold-the-pull.md), so 1 holds for a sender that gains 30 minutes a day.

**1 and 2, with no operator.** A sink that resumes at its committed offset sends the outage's backlog, in order, from just after the gap. That looks like a replay that is going well, and following it
makes the gap too old before anybody has rewound the sink. So with an old snapshot only the operator moves the time, a step for each word. The word names a time, so its repeat moves nothing.

## Options

The first five, and the hold of a day, were run through the model below.

| option | result |
|---|---|
| The rules of 0.4.0 | Of 40 stops, 8 lose clicks and 3 stall. 25 of 40 gaps can't be replayed |
| A step of 17.5 h past the oldest hundredth | 40 of 40 pass. But if 5% of live clicks are up to a day late, the time doesn't catch up, where 0.4.0's did |
| A step of 17.5 h past the cluster time, and 23.5 h past the oldest hundredth | 40 of 40 pass, since the model's senders are fast. That showed a hole in the model: a sender at ten times its first speed loses clicks, and now has a test |
| Fronts, with repeats counted as clicks | 4 of 40 stall, and all three cases of one long request |
| Fronts, and no repeats | All pass. **Built** |
| End any hold after 15 minutes | It was tried before, and lost 2,597 clicks of a backlog with a rush in it. A backfill can now save them, but only if the sender kept what was rejected |
| End a hold that has gained under 30 minutes in a day | Passes the model, and a backlog that falls behind for half of each day. **Built** |
| Store what a leap made too old as a backfill | The only way out of the conflict of 1 and 3, since it widens the 24 h to 14 days. But an `ingest` token would then bill old clicks, rules would meet backfills that nobody announced, and a backlog of billions would take the path that searches history. That is a feature, with its own checks to pass |

## The model

`BacklogTest` runs the real `NodeClock` on three nodes, two of which lead. Each seed draws the stop, one to three senders with their request sizes, speeds and retry intervals, whether each repeats whole requests,
and whether live clicks come. Other seeds move and drop the leads. It checks 1 and 3 after a stop, and 1 and 2 after a restore. 300 seeds of each passed, and 40 run by default (`-Dbacklog.seeds`).
`ClockCatchUpTest` and `NodeClockTest` check 5, and `BucketTest` checks the end of the gap, on which 4 rests.

Outside the model, and not kept safe: a sender that is silent for over a minute or has under a hundredth of the clicks, and backlog clicks that had come over 6 h late.
