package clickledger.cluster.group;

/** Counts the ticks for which an index has stood short of its goal. A pause of the process is one tick, so it is no stall. */
final class Headway {
    private long index = -1;
    private long stalledTicks;

    void tick(long reached, long goal) {
        stalledTicks = reached > index || reached >= goal ? 0 : stalledTicks + 1;
        index = reached;
    }

    long stalledMs() {
        return stalledTicks * RaftNetwork.TICK_MS;
    }
}
