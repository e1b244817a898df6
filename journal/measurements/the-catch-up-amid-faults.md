# The catch-up amid faults

An independent check, made by a model, of [the fix for a flapping node](../bugs/replicas/2027-01-10-flapping-node-holds-the-time.md), 43bfe4b4. It ran on real nodes of 064c1621, on overloaded cores.

Each cluster was stopped for 20 h. Each node was then offered 10 live clicks a second, and one sender worked through a backlog from 12 h before the stop. Except beside 0.4.0, a twentieth of that was 5 h late.

| fault | build | confirmed | `too_old` |
|---|---|---|---|
| None | with the fix | 113,240 | 0 |
| [Five nodes are cut into two and three](../bugs/time/2027-01-10-minority-passes-a-backlog.md) | with the fix | 14,919 | 5,281 |
| The same again | with the fix | 14,958 | 1,242 |
| The same | its parent | 19,800 | 0 |
| [A leader is paused for 14 minutes](../bugs/time/2027-01-10-paused-leader-passes-a-backlog.md) | with the fix | 39,631 | 14,169 |
| The same again | with the fix | 28,000 | 0 |
| The same | its parent | 33,200 | 0 |
| One node is killed, hung or cut off about every 80 s, for 33 minutes | with the fix | 103,926 | 0 |
| One of two new nodes keeps hanging, beside a 0.4.0 node | with the fix | 88,000 | 0 |

Every node counted exactly the confirmed clicks, but for one that was cut off just then and answered 503. Each run was ended before the time had caught up, so no live click was confirmed and no seal was checked.
Amid the 33 minutes of faults, leads moved often, and the first step of hours came only after over 24 minutes. Beside 0.4.0 the time had not moved after 16.

**The changed tests are less strict in two places.** Each of these faults in the code fails a test of the parent, and passes the same class now.

| fault | test |
|---|---|
| `Peers` ignores the failed clicks that other nodes tell of | `RouterTest` now checks only that the heartbeat arrives |
| After a day with no whole view, backlogs that are seen are given up too | `aBacklogThatIsSeenStillHoldsTheTimeAfterADayOfFailedWrites` now has the long view, so it never gets there. It needs `failuresAreTold = false` |

Nor does `BacklogTest`, `ClockCatchUpTest` or `RouterTest` fail if a node ignores its own failed clicks, or if a failed write doesn't end the calm view.

**Leads left.** A sender on the small side of a partition. A client whose 10 minutes of retries end while its shard is down, which the parent outwaited. Requests refused unread under overload. `local` clusters.
