package clickledger.cluster.machine;

/** For how long a count has stood short of its goal. Time is counted in looks, so a pause of the process is no stall. */
public final class StallTimer {
    private final long lookMs;
    private long count = -1;
    private long stalledMs;

    /** @param lookMs the usual time between two looks */
    public StallTimer(long lookMs) {
        this.lookMs = lookMs;
    }

    public void look(long reached, long goal) {
        stalledMs = reached != count || reached >= goal ? 0 : stalledMs + lookMs;
        count = reached;
    }

    public long stalledMs() {
        return stalledMs;
    }
}
