# Changing the nodes of a running cluster

**Problem.** Nodes must be added, drained, removed and replaced while clicks flow, and a crash at any step must leave nothing
half-done. Raft changes one group's voters; something has to decide for all groups, and every node has to learn the addresses.

## What is logged

| option | why not, or why |
|---|---|
| Log the request, and let each replica plan | Small entries, but the planner becomes part of the stored format: a better planner in a later release would make replicas disagree. |
| Log only the members, and plan in the leader's memory | A new leader sees shards half-way through a move, with four voters, and may plan the opposite move. |
| **Log the whole roster with each shard's target** | Chosen. It is a few kilobytes for 100 nodes. A new leader only compares voters with targets. An entry applies only if its version is the next one, so two changes can't cross. |

Only the chosen option was built.

## How nodes learn of it

Our first thought was that nodes poll the control shard, as they do for tokens. But a node that was away while the control shard
moved entirely to new nodes knows no address at which to poll. So the roster has a version, and each node asks one peer after
another for a newer one, every 2 s. The control leader also sends a new version to all at once.

## The planner

It starts from the old targets and makes single moves while one improves, in this order: zones, each kind of shard evenly, all
shards evenly. Growing from 3 to 9 nodes one at a time, no step moves more than the new node's share plus one replica (tested).
The placement at creation is a separate, simpler function. Every node recomputes it at each start to know who may found a group,
so it can never change, while the planner can.

Shards are not split. A cluster of 3 shards and 3 replicas has 9 click replicas, so it spreads its load over 9 nodes, or 15 with
five replicas. Splitting would mean dividing an id index, an archive and a hash chain in two; choosing more shards at creation
costs only idle CPU.

## What went wrong

- The first run removed all three founders under load. The cluster was fine and the load generator stopped dead: it knew only
  the founders' URLs. Clients need a load balancer or the new list; `nodes add` and `remove` keep the admin folder's list current.
- A node was reported unready while a replica arrived or left, which would have taken it out of the load balancer for each move.
  Readiness now ignores such replicas.
- `nodes remove` of a dead node failed with "connection reset": the client sent the POST to that very node and rightly refused to
  repeat a POST. Roster changes are idempotent, so the client now has a way to say so.
