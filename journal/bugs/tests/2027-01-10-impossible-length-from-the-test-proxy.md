# A peer message of "impossible length" in a fault test

**How it showed.** On a starved machine, `MembershipUnderFaultsTest` (grow-shards) waited 3 minutes in vain for a fifth shard, and one node logged that message. The logs were not kept, so what follows comes from reading the code.

**Cause.** The tests' proxy puts a mark with the length 0 before a tunnel's first byte. It also did so when the caller had given up and sent none. A relay that has yet to reach the third node still decodes frames, and so refused the mark.
Races for a [route](../../../docs/internals/routes.md) are given up often when nodes are slow. The proxy now sends no mark then.

**Ruled out.** A connection that is cut within a frame ends with its decoder. A stream's receiver has no decoder, and its sender gets no further bytes. A caller sends nothing into a tunnel before the relay has removed its decoder.

**What is left.** That connection was closed already, so it doesn't explain the wait, whose cause is still unproven. One run with the fix passed on four cores, and no node dropped a connection.
