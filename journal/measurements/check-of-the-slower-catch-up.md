# An independent check of the slower catch-up

A model made it in about 35 minutes, at fe983c38, with up to 25 real nodes on three busy cores. Each cluster ran first with its wall clocks set back, and was then killed and started at the true time.

**The change is better than the code before it (fa9a70bc), and should stay.** It trades two losses of a backlog for delays that an operator can end. Those losses were not run again here.
It has one new fault: [a node that comes and goes keeps the time from catching up](../bugs/replicas/2027-01-10-flapping-node-holds-the-time.md), even after a short stop.

## What held

Each ran once, beside live clicks. One click in twenty of each backlog came up to 6 h late. No click of a backlog was rejected. The senders' answers were counted, and no seal was checked.

| cluster | stop | result |
|---|---|---|
| One node | 1 h | Live clicks were confirmed after 898 s |
| One node, restored from a snapshot | 2 h | After 898 s |
| `local up`, three nodes, a backlog | 40 h | After 183 s |
| Two new nodes and one of 0.4.0, a backlog. The third was upgraded amid the catch-up, and then came `upgrade finish` | 40 h | After 1,261 s |
| One node, a backlog | 13 days | A step about every 135 s. Ended by the check after seven |
| Three nodes and two backlogs, one of which paused 49 s before and after each repeat. A node and a shard were added, one node drained and another killed | 3 days | Ended by the check after 28 minutes, with over half of the lag made up |

Two waits are longer than the manual's "2 minutes for each 17.5 h". Both follow from its rules, which the change left alone.

- A lone sender that retries every 49 s got a step every 147 s, since a node pulls only within 15 s of a click.
- After the leads moved, the next full step took about 5 minutes, since a new leader counts anew. In the last run, growth, drain and restart held it off for over 12 minutes.

## The changed tests

They were judged by reading. None checks less for lost clicks.

| test | verdict |
|---|---|
| `aRequestThatIsRepeatedWholeDoesNotHoldTheTimeBack` | Weaker by 2 minutes in one case of three, which is what its two further steps cost. Its margin is the same |
| `aBacklogThatComesInPartsOfHoursIsThroughInMinutes` | Weaker by 2 minutes, with a smaller margin |
| `sendersThatShareALeapPullOnlyAfterFifteenMinutes` | Stricter on how fast the time may rise. Weaker by 4 minutes on when it must arrive |
| `aShardWithNoLeaderDoesNotHoldUpTheFirstStep`, replaced | Weaker. The new test gives the cluster three sound minutes first. So no test demands a first step if faults begin with the start, and the new fault lies there |

The first three are the recorded price of the fix. The fourth demanded the step that loses a backlog, so it couldn't stay. A test with moving leads and no failed write should join its successor.

## Leads left

- The day after which a node stops waiting. A node whose clocks ran 100 times as fast didn't serve on these cores.
- After that day, a sender that only then begins to wait for one shard can be passed. The journal says so, and the manual doesn't.
- By the code, a leader's 429 counts as a failed write. So a cluster that stays overloaded from its start should wait a day too.
- A shard that is down, a partial partition, an operator's steps through a gap, and a cluster of 0.3.0, which a791abdb is for.
