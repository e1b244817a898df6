# One node that comes and goes keeps the time from catching up (open)

**Found by** the independent check of the slower catch-up, made by a model, in [the fix for a backlog from before the stop](../voids/2027-01-10-restart-forgets-a-waiting-backlog.md). It is new with that fix.

**The promise.** Service goes on while one node of three fails, and live clicks are [confirmed again](../../../docs/time.md) 15 minutes after the start.
The manual's rule of the whole view foretells this wait. But its list of waits and the known issues name only a shard that stays down, and writes that keep failing.

**How it showed.** Three real nodes with three click shards were stopped for an hour. Then each was offered 30 live clicks a second, while one had a fault.

| node 3 | first live click confirmed, before the fix | with it |
|---|---|---|
| hangs for 8 s in every 93 | 891 s after the start | 1,444 s, and only after the hangs had been ended |
| is killed and started every 85 s | 893 s | 1,142 s, once it had been given no lead for over 3 minutes |

Each ran once. While the node hung now and then, no sender saw a failed write. `status` showed every shard with a leader, and advised to "wait for clicks to pull it forward" or to confirm the time.

**What it costs.** Nothing is lost. Each live click gets `retry` until the lagging time reaches it. By the code, that lasts for up to a day, or until `clock --confirm`.

**Cause.** A node that has started pulls only after two minutes in which no click shard changed its leader. `LeaderSpread` gives the node a lead back some 15 s after each fault, so each fault changes a leader twice.
Its doubling wait did not stop that in 14 hangs. Before the fix, the first step of 17.5 h needed no such two minutes.

**Why it stays open.** The check proposed that another shard's change of leader count only if a write failed, since every node hears of that once an upgrade is finished.
But only the node that took the request tells of its failure, and only while it answers heartbeats. If that node hangs or dies, as this one does, the change of leader is the only sign that a sender waits.
The other leaders may be offered the repeated request, but a click counts once, so that shows them no backlog. A delay that an operator can end is better than that loss.

| option | result |
|---|---|
| `LeadWatch` compares only the node's own leads. A failed write or a shard with no leader still counts | Built, in one line, and run in the model alone. It ended the wait, and passed the 182 cases that `BacklogTest` had. But a sender that tries every 50 s, and loses two requests with a leader, had its next 100 clicks rejected |
| The same, and a short time with no leader doesn't count either | Not built. It believes more than the first, and so loses the same clicks |
| Either, for the first step alone | Not built. It takes a second kind of view. By the code, the same two requests would then lose a backlog from before the stop |
| `LeaderSpread` gives no lead back while the time lags | Not built by itself. It leaves the rule alone. It ties the placing of leads to the clock, and leaves them uneven for a whole catch-up. It was built later, as a part of the next option |
| A long view of 10 minutes, with the times of failed clicks in heartbeats | [Built, merged and undone](#the-long-view): it lost backlogs on real nodes |

`status` now says that changes of leader can delay the pull by a day. The manual's list of waits and the runbook say so too.

**Tests,** in `BacklogTest`. `aLeadThatKeepsMovingDoesNotHoldUpTheFirstStep` is expected to fail, and passed with the first option. `aBacklogWhoseRequestsDieWithALeaderIsNotPassed` failed with that option, and passes without it.
`aLeadThatKeepsMovingHoldsLiveClicksForADayAtMost` shows the day's limit, where one node keeps its lead. The script was not run again, since the rule is unchanged.

**Ended** in 0.5.0, which [has no pull](../../decisions/2027-01-10-leap-after-a-full-stop.md).
In its one run, with a hang in every 68 s, the bug did not show. The guess is that the doubling wait then keeps the leads away. It now has the 93 s of the run above, and was not run with them.

## The long view

[The patch](../../experiments/long-view.patch) has this attempt and its tests. A heartbeat carried the oldest event time of the clicks that its node had failed to have stored, and every node took that for a backlog's front.
A node that had led some click shard for 10 minutes went by the slowest backlog of that span, whatever the other leads did. And while the time lagged, no node sent its last lead home.

It ended the wait. On real nodes, one run each, live clicks were confirmed within 16 minutes beside a node that hung 8 s in every 93, and after 896 s beside a shard that stayed down. A backlog of 30 h was taken whole amid a kill every 85 s.
In the model it passed 150 seeds of endless faults. Looking back only 2 minutes lost clicks in 4 of 40 seeds, and leaving the event times out in 7 of 15 cases.

**But [its independent check](../../measurements/the-catch-up-amid-faults.md) lost a backlog in two ways, each with one ordinary fault.** The commit's parent kept both backlogs.

| fault | what happened | mend |
|---|---|---|
| A click leader is paused from the first minute to the fifteenth | It counted the pause as watched, and leapt when it woke. 14,169 clicks were `too_old`, in one run of two | [Built](../../experiments/long-view-after-a-pause.patch), with a test that fails without it. It did not run on real nodes |
| Five nodes with three replicas are split for 13 minutes | Each side had its long view, and neither heard of the other's failed clicks. The small side leapt 17.5 h past a backlog that waited on the large one, in both runs | Not built: no long view while a shard has lacked a leader for a minute and a node is out of reach. That brings back the wait for a shard that stays down |

The model had neither a paused node nor a partition with leaders on both sides. A wait that an operator can end is better than a loss, so the attempt was undone. Put both faults into the model before the next one.
