package clickledger.cluster.health;

import clickledger.cluster.machine.StallTimer;

/** A follower's way to an entry that its leader had applied some time ago. */
final class Chase {
    private static final long MAX_STALL_MS = 5000;
    private static final long MAX_LAG_MS = 30_000;

    /** A replica that was left behind counts again once it is this close. */
    private static final long CAUGHT_UP_MS = 2000;

    private final StallTimer headway = new StallTimer(NodeHealth.LOOK_MS);
    private long goal = -1;
    private long tookMs;
    private boolean lost;

    void look(long reached, long leadersIndex) {
        // After a fork the shard may go on from a shorter history.
        goal = Math.min(goal, leadersIndex);
        headway.look(reached, goal);
        if (reached >= goal) {
            lost &= tookMs >= CAUGHT_UP_MS;
            goal = leadersIndex;
            tookMs = 0;
        } else {
            tookMs += NodeHealth.LOOK_MS;
            lost |= headway.stalledMs() >= MAX_STALL_MS || tookMs >= MAX_LAG_MS;
        }
    }

    boolean isLost() {
        return lost;
    }

    /** For how long it has stood still because its log, which ends at that index, lacks entries. */
    long starvedMs(long lastIndex) {
        return lastIndex < goal ? headway.stalledMs() : 0;
    }
}
