# A node that had just started took over 5 s to answer a write

A32. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Three earlier checks saw 26 such answers on busy cores, after 5.05 to 5.7 s. It repeats if one node of three starts alone, on a core that it shares with 14 busy loops, and gets three writes as soon as it listens.

**Causes.** The 4 s of a write began only as its parts left, and their timers ran on the node's other loops. Credits had 4.5 s from the start of their handler. And a node's first write loads about 150 classes.
Without those loops that took 60 ms before the wait, half of it before the last byte was read, and 30 ms after. On a fifteenth of a core it takes more than the second that was left.

**A fix that was not enough.** The connection's own loop now answers 4.5 s after it has read the last byte, with `unknown` for what has no result (`Results.inTimeFor`). That bounds every wait within the node, but not the loading around it.

**The rest.** Until a node has known a leader of a shard, a write waits 2 s for it.

| the slowest first write, in each start | s |
|---|---|
| Before | 5.05, 5.35 |
| With the deadline alone | 5.32, 5.60 |
| With both | 3.45, 3.72, 3.46 |

The machine had other work, so the rows are only roughly alike.

**What lost,** untried. Refusing at once until a leader is known: one is usually heard within the 2 s, and the write then succeeds. Rehearsing a write before listening: it needs a token and a connection, and must store nothing.

**Left.** No program keeps the bound without a core. A first write to a leader that is known but silent has only the deadline, and a large body that waits for a thread is answered only once it has been parsed.

**Cost.** A timer for each write, which is not measured. A write that would have been confirmed between 4.5 and 5 s is now repeated. Credits have 4.3 s.

**Tests.** `WriteDeadlineTest`, and `ShardQueueTest.aNodeThatHasJustStartedKeepsMoreTimeForItsAnswer`.

What is left is a [limit of speed](../../../docs/sizing.md#limits-of-speed). It has no `@KnownIssue` test, since tests assert no speed.
