# Cluster time

The pull by traffic was [replaced in 0.5.0](2027-01-10-leap-after-a-full-stop.md). The rest holds.

**Problem.** A stamp was the leader's wall clock, if a majority agreed within 2 s. That guards against one wrong clock, but machines
usually share a time server. With all clocks three days ahead for some seconds, today and tomorrow were sealed, every real click was
`too_old` for two days, `status` said healthy, and three more backups pruned the last good one.

While nodes run, their monotonic clocks know better. After a full stop nothing on the machines can tell a leap from an outage, and an
outage must end with no operator. Only the senders know more, and they may share the time server.

## The rule

A model (`experiments/clock.py`) ran each rule through 960 combinations: four outages, four leaps, three lengths, two starting points,
five kinds of senders, and senders that share the leap or don't.

| rule | what goes wrong |
|---|---|
| Wait until senders agree with the wall clock for 15 minutes | It waits for ever if they repeat their oldest click, are sparse, or one is slow: 320 cases stall. This was the first plan. |
| Refuse only large leaps | Steps of 4 minutes add up, and seal the future: 148 cases. |
| Let traffic pull at once | A short leap that the senders share seals the future: 56 cases. |
| Any one click pulls, after 15 steady minutes | One phone with a wrong date does it, when the cluster's clocks are wrong too: 6 cases. |
| A tenth of the recent attempts pull, after 15 steady minutes | No stall. The future is sealed only when the senders share the wrong time for over 15 minutes after a full stop: 30 cases. **Built.** |

`ClockCatchUpTest` runs the real code through the model's 720 combinations that have a leap, and has each counter-example as a script.
Not modelled, and resting on reasoning: that pulling ends a day after the first attempt, and that a `local` cluster always pulls.

## Where the time lives

| option | why not, or why |
|---|---|
| In the control shard, handed out with leases | Without its quorum, all clicks would stop within a lease. |
| In each click shard's log | Each shard would need its own confirmation, and the control shard a third kind of time. Shards could be days apart, and the watermark follows the slowest. |
| On each node, kept together by heartbeats | No new message and no quorum. **Built.** |

A node follows `max(the time that most have reached, min(the latest time, the majority's wall clock))`. The second term carries a pull from
the one node where it happens, and mends suspended machines even if they are the majority. The first outvotes a monotonic clock that leaps.
A count of confirmations comes before both, since an operator must also be able to go back: an hour ahead would take 41 days to slew away.

The old rule, that a leader's wall clock must be within 2 s of a majority, stays. It makes the leader's own wall clock the right bound for
`retry`, with no lock and no wait for a heartbeat.

`retry` is decided by the click shard's leader, and not by the gateway. A gateway may see only one sender, and so only the phone, while ids
spread every sender over all leaders. With no lag, a write pays two clock reads.

## What the model didn't show

- **The last 50 attempts are one request** on a busy node. The sample is now 10 s of attempts, and at least 50.
- **Sparse traffic left a lag of 305 s.** A click that is barely too early is accepted at its next try, so it never makes up a tenth, and the
  fifth newest click is long ago. Each event time is now carried forward on the monotonic clock from its offer, which the model did
  by accident: it judged every offer in the minute that it was made.
- **Slews add up or cancel** if nodes follow each other exactly: each would take the other's millisecond and add its own. A node steps only
  when it is over 250 ms off.
- **Two lagging nodes can chase each other,** if each guesses the other's time from half a round trip and the delays are lopsided. A reading is
  an interval, and counts as its point nearest to our own time.
- **A restart in turn is no full stop.** A starting node often hears one peer first. It joins any node whose clock has kept running, or each
  rolling restart would allow 5 minutes and open a day of pulling.
- **A node that is alone must not slew.** Its majority is itself. The simulation found one that slewed toward its wrong wall clock, and
  later led the others ahead, since they follow the latest time.
- **Short stops must allow pulling too.** Machines may boot with the time at which they stopped, and be set right later.

What is believed without a second witness: the monotonic clock of a sole survivor, and the wall clock of a new or restored cluster.

## On real processes

Three nodes with TLS were killed for 8 minutes, and one sender then tried a fresh click every 2 s. It got `retry` for 15 min 4 s from the
start, and the cluster time was then 35 ms from the wall clock.

## Backups

The backup machine's clock may be as wrong as the cluster's, so pruning can't ask it. Nodes keep the sum of all forward leaps, and each
snapshot records it. The last snapshot before it grows stays for 30 days of time less leaps, which no wrong clock can shorten.
