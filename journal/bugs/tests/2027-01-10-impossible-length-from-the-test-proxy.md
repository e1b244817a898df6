# A peer message of "impossible length" in a fault test

**How it showed.** On a starved machine, `MembershipUnderFaultsTest` (grow-shards) waited 3 minutes in vain for a fifth shard, and one node logged that message. The logs were not kept, so what follows comes from reading the code.

**Cause.** The tests' proxy puts a mark with the length 0 before a tunnel's first byte. It also did so when the caller had given up and sent none. A relay that has yet to reach the third node still decodes frames, and so refused the mark.
Races for a [route](../../../docs/internals/routes.md) are given up often when nodes are slow. The proxy now sends no mark then.

**Ruled out.** A connection that is cut within a frame ends with its decoder. A stream's receiver has no decoder, and its sender gets no further bytes. A caller sends nothing into a tunnel before the relay has removed its decoder.

**What is left.** That connection was closed already, so it doesn't explain the wait, whose cause is still unproven. One run with the fix passed on four cores, and no node dropped a connection.

**Tried again.** Four more runs shared four cores with other tests, and passed. Two were timed: a hand-over took 6 to 37 s, and the fifth shard came 15 and 7 s after the cut had healed.
By the code, a fence needs one round of warming in which the child copies a fresh checkpoint within 5 s. Nodes that are too starved for that would wait for as long as clicks arrive, as they should, since the pause after the fence takes as long.
Those runs logged that reason (`is copying the files of`), but only for seconds. So it is a guess. A wait that fails leaves each node's log, threads and health in the test's folder.
