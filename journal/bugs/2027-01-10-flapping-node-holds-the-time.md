# One node that comes and goes keeps the time from catching up (open)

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

**A fix to try.** Once an upgrade is finished, every node hears of a failed write. So another shard's change of leader need only count if a write failed, or if the shard had no leader for longer than a write waits.
Or `LeaderSpread` could give no lead back while the time lags. Neither was built.

**Script.** `system-tests/src/test/resources/known-issues/operator/flapping_node_holds_the_time.py`.
