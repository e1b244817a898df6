package clickledger.faults.clients;

import java.util.function.LongConsumer;

/** The time of a cluster on the real clock: this machine's, plus a shift that all sound nodes share. */
public final class WallTime implements ClusterTime {
    /** A leader may be 2 s from a majority, which it measures over the network. */
    private static final long SLACK_MS = 3000;

    private final LongConsumer shiftNodes;
    private volatile long leastShiftMs;
    private volatile long greatestShiftMs;

    /** Takes what sets every node's clock to this machine's plus some milliseconds, and returns once they have it. */
    public WallTime(LongConsumer shiftNodes) {
        this.shiftNodes = shiftNodes;
    }

    @Override
    public long earliestMs() {
        return System.currentTimeMillis() + leastShiftMs - SLACK_MS;
    }

    @Override
    public long latestMs() {
        return System.currentTimeMillis() + greatestShiftMs + SLACK_MS;
    }

    @Override
    public void moveTo(long timeMs) {
        shift(timeMs - System.currentTimeMillis());
    }

    /** The lower bound only ever falls, because a write that is under way may meet either clock. */
    public void shift(long shiftMs) {
        leastShiftMs = Math.min(leastShiftMs, shiftMs);
        greatestShiftMs = Math.max(greatestShiftMs, shiftMs);
        shiftNodes.accept(shiftMs);
    }
}
