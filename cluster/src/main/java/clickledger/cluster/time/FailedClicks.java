package clickledger.cluster.time;

import java.util.function.LongSupplier;

/** The oldest event time among the clicks that this node has lately failed to have stored. Its heartbeats tell the others. */
final class FailedClicks {
    /** Long enough for the heartbeats to reach every node. */
    private static final long TELL_MS = 15_000;

    private final RecentLows lows;
    private final LongSupplier elapsed;

    FailedClicks(boolean local, LongSupplier elapsed) {
        this.elapsed = elapsed;
        // Their sender may need a turn to repeat them and one to show its next, and a local cluster remembers only one.
        lows = new RecentLows(local ? ClockCatchUp.TURN_MS : TELL_MS);
    }

    synchronized void add(long timeMs) {
        long elapsedMs = elapsed.getAsLong();
        lows.add(timeMs, elapsedMs);
        lows.add(Long.MAX_VALUE, elapsedMs);
    }

    /** It is 0 if none has failed. */
    synchronized long oldestMs() {
        lows.add(Long.MAX_VALUE, elapsed.getAsLong());
        return lows.lowest() == Long.MAX_VALUE ? 0 : lows.lowest();
    }
}
