# A lost machine is made good with no operator

**The problem.** A destroyed machine left its shards with one copy fewer until a person ran `nodes remove` or `nodes replace`. The moves existed. What was missing was the decision to begin them, and the ways in which that decision can do harm.

## What the cluster does

| option | result |
|---|---|
| Remove the node | It is shut out for good, so a machine that was only unplugged over a weekend needs a new identity. A removal also lowers the replicas that follow the nodes |
| Drain it | No new state, but nobody could tell it from an operator's drain. Either a returned node stays empty for ever, or one under maintenance is resumed |
| Move the replicas and leave the node active | The next plan gives it replicas again while it is dead |
| **A fourth duty, `LOST`: a drain that is taken back** | Chosen. One enum constant. Every place that asks "is it active?" was right already |

A drain's plan could not be reused whole. It evens out the entire cluster, gives up zones or room if no other node will do, and takes a silent node for an empty one. So it may copy onto a second dead machine.
Healing replaces only the lost replicas, on nodes that have just answered, and refuses unless each keeps its zones and leaves a tenth of the disk free.
The copy's own guard stops a fifth above `disk.reserve`, which is 1.2 GiB by default: a disk filled that far would soon refuse clicks, so healing would have caused an outage.

## Who keeps the time

| option | result |
|---|---|
| The control leader's timer | Each election begins it anew, and leads move at every restart |
| A logged time of going down | An entry for every blip. After a full stop, a node that boots a minute late is lost at once |
| The time since a node's last heartbeat | The same after a zone's outage, a partition, or a suspension of the machines. A leader that was cut off itself takes all for long gone |
| **Each node counts ticks, but not in an outage, and the median decides** | Chosen. Nothing is stored, a restart of a minority changes nothing, and a straggler gets its full time |

The count stands still in an outage and is not cleared, or a flaky zone would put healing off for ever. A zone counts as out when most of it is, not all: with nine of ten machines gone, the tenth would get the whole zone's work.
Nodes that were lost earlier count too, so healing can't eat a zone one node at a time.

## One at a time

The first rule, "wait until every move has ended", deadlocks when a receiver dies: its move never ends, so it is never healed itself. Now only moves onto nodes that are up hold the next node back.

## When it comes back

It is resumed after 30 s of answering, as Ceph marks a disk in again that it had marked out itself. Moves that have yet to end are called off, by the rule of `nodes resume`. Resuming at once would let a node in a crash loop call its healing off each time.

## The setting

`heal.after` is a node's setting, like the others, and the longest among the nodes that answer counts. So one restart stops healing in an emergency. A number in the roster would have needed a route, a command and a format, to save that restart.

## What is left

- A node that answers for a moment in every half hour is never healed. Nor is one that answers and is of no use. Both page, as before.
- All of a node's replicas find a place, or none moves.
- The first node of an upgrade looks like any other, so it is healed if it takes over 30 minutes. It is resumed when it returns.

## Checks

| check | result |
|---|---|
| `HealingSchedule`, 300 seeds. A healing has about 10 to 15 steps, and the node returns at each | All pass. CI runs 20 |
| 160 of the usual fault schedules on 4 and 6 nodes, with the wait cut to 1 s | All pass. Only 15 nodes were lost in them, and with a wait of 10 s none |
| Seven rules taken out | Five failed their test at once. "One at a time" did not, since the moves ended within a round, so its test now stalls a receiver. The gate is backed by two other checks |
| Four real, idle nodes with `heal.after=15s`, one run | Healthy again at most 24 s after the kill. A node that returned was resumed after about 35 s |
