# One node that came and went kept the time from catching up

**Found by** the independent check of the slower catch-up, made by a model, in [the fix for a backlog from before the stop](2027-01-10-restart-forgets-a-waiting-backlog.md). It is new with that fix.

**The promise.** Service goes on while one node of three fails, and live clicks are [confirmed again](../../docs/time.md) 15 minutes after the start.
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

**Fix.** A change of leader or a failed write stood for a sender that might be waiting unseen. The node that takes such a sender's request does see it.

- A heartbeat now carries the oldest event time of the clicks that its node failed to have stored, in place of a flag. Every node takes that for a backlog's front. It includes clicks that a stalled shard's queue had no room for.
- What stays unseen is a request whose node is lost before it can tell. So a node that has always led some click shard for 10 minutes goes by the slowest backlog of that span, whatever the other shards' leads did. The rule of two calm minutes is unchanged.
- Such a node no longer counts the clicks anew when it takes over another shard, since a long leap needs 5 minutes of counting.
- While the time lags, `LeaderSpread` moves a lead only to narrow a gap, so no node gives up its last one.

| option | result |
|---|---|
| `LeadWatch` compares only the node's own leads | Built earlier, and run in the model. A sender that tries every 50 s, and loses two requests with a leader, had its next 100 clicks rejected |
| The fix, looking back 2 minutes | Lost that sender's clicks too, and those of 4 of 40 seeds |
| The 10 minutes, with no event times in heartbeats | Lost the backlog that waits for a shard, in 7 of 15 cases |
| Add up the time in which each shard listened | Not built. A shard that stays down never listens, and short faults can meet each of a sender's tries |
| Only the change to `LeaderSpread` | Not built. It does nothing for failed writes, or for a shard that is down |

**Cost.** Amid faults each step after the first takes 10 minutes. A sender is now passed if for 10 minutes each of its tries dies with its node, or is refused unread, where moving leads happened to hold the time for a day.
The manual already excepts one that reaches no shard for a minute. One field of format 4's heartbeat changed. On the click path, only a write that has failed does more: its event times are read. That was not timed.

**Still open.** Live clicks wait for a day, as before, if faults go on before `upgrade finish`, a link between nodes keeps failing, or every node loses all its leads in every 10 minutes.
`beforeTheUpgradeIsFinishedItHoldsLiveClicksForADayAtMost` has the first case's limit. They also wait for a single old click whose write keeps failing, since it may be all that is left of a backlog's request.

**Tests.** Each failed with its part of the fix taken out. In `BacklogTest`, whose model now has a term for each shard and a gateway that tells of failures:

| part | tests |
|---|---|
| The view of 10 minutes | `aLeadThatKeepsMovingCostsTenMinutesAStepAfterTheFirst`, `withNoBacklogTheyHoldLiveClicksForUnderAnHour`, `aShardWithNoLeaderDoesNotHoldUpTheFirstStep`, and 37 of 40 seeds of `amidFaultsThatNeverEndABacklogIsTakenWholeAndTheTimeCatchesUp`. With the fix, 150 seeds passed |
| It begins only once failures are told | `norIsOneWhoseFailuresAreToldOnlyFromNowOn` |
| Failed clicks are a front | `norIsOneThatAShardRefuses`, `norIsOneWhoseShardHasNoLeaderForHours`, `aBacklogWhoseShardStaysDownHoldsLiveClicksForADay`, and `ShardQueueTest.theClockHearsOfClicksThatASilentShardHasNoRoomFor` |
| No new count | Two cases of the first test |
| The last lead stays | `ReturningNodeTest.whileTheTimeLagsItGetsNoNodesLastLead` |

`aShardWithNoLeaderDoesNotHoldUpTheFirstStep` is back with its old limit. Two tests of a day's wait now run before `upgrade finish`, where that wait remains.
The [three tests that got more minutes](2027-01-10-pauses-around-a-repeat.md) keep them: a step in calm still takes 2 minutes. No test covers that a leader out of reach ends the long view.

**On real nodes.** Three nodes on busy cores, with 30 live clicks a second. Each ran once, and none without its fault. No seal was checked.

| stop | fault | before the fix | with it |
|---|---|---|---|
| 1 h | A node hangs for 8 s in every 93 | No live click confirmed in 16 minutes | Confirmed within them |
| 1 h | A shard with one replica stays down | Still lagged after 18 minutes | Caught up after 896 s |
| 10 h | The only click shard's first leader hangs likewise | 943 s, so the bug didn't show | 896 s |
| 30 h | A node is killed every 85 s, beside a backlog | Not run | All 18,100 clicks taken, and caught up after 1,845 s. Both other nodes lost their leads once, which cost about 4 minutes |
| 3 days | A backlog from 12 h before the stop waits 27 minutes for a shard | Not run | The time stayed within 12.6 h of its front. Ended 9 minutes after the shard's return, with 30,811 clicks taken, none rejected, and 33 h of lag left |

The first, fourth and fifth ran before the long view was made to begin only once failures are told. The script is deleted.
