# A replica's life is a state machine

## The problem

In release 0.3.0, `Recovery` (788 lines) and `ReplicaKeeper` (496) kept 14 booleans that changed inside chains of futures, and the keeper wrote two of the other's fields. No place listed the states.
Only the simulation of a whole cluster could test a transition. Replicas that only store the log, and shards that are founded later, would each have added flags.

## The options

| option | why not |
|---|---|
| Keep the chains, and name the phase in an enum | The decisions would still need a disk and a cluster to run |
| Straight-line code on a virtual thread | The shortest, but the simulation has one thread, and owns all waiting |
| States, events and a third sealed type of actions | Nearly every state has exactly one action, so it says everything twice |
| One state for each combination with the log and the goal | 22 × 5 × 4 states |
| **The state is the action; the log and the goal lie beside it** | Chosen |

Only the last was built. A state names a step, the keeper takes it, and exactly one event ends it. A rest is ended early by completing its step, so there are no stale timers.
A step that ends at once is queued and taken in the same turn of the loop, as the chains did.

## How we know that nothing changed

A simulated schedule has a fingerprint: how many events it scheduled, and when it ended. 500 schedules of consensus and 60 of the whole system gave the same outcomes and fingerprints before and after.

Three differences are known. A fork that is found while the checkpoint is being read is joined in that start, and not in the next. One whose start can't open the folder stays frozen until the next try. And one request for a checkpoint times out after 2 s, not 3.

`LifeTest` runs 5,000 seeded lives against a model of the folder and the log in under two seconds, and demands that every state is reached. It noticed nine of ten planted bugs at first.
The tenth, a member that stays frozen after a failed join, got a rule.

## What it cost

It is not shorter. Once the rescue and the search for files had left them, the four old files had 1,015 lines. The new ones have about 1,440, of which 830 are pure.
The estimate had been a saving, but it counted the rescue. A chain of futures states its order for free. A machine declares every state and event, and the keeper must map them back.
