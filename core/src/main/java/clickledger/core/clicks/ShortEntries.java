package clickledger.core.clicks;

/**
 * Bounds a log entry's rows while modest senders wait beside a flood. Their clicks pass the queue, but must wait for the entry before
 * their own, and for their own. Otherwise an entry takes all that waits, which is cheaper.
 */
final class ShortEntries {
    static final int LEAST_ROWS = 2048;

    private static final int MOST_ROWS = 1 << 17;
    private static final long TARGET_MS = 20;

    /** So that a slow disk's syncs leave most of the time to the rows. */
    private static final int TIMES_THE_SMALLEST = 3;

    private static final long MODEST_FOR_MS = 1000;

    private long modestUntilMs = Long.MIN_VALUE;
    private int rows = LEAST_ROWS;

    /** What an entry takes that can't be made smaller. */
    private double smallestMs;

    void modestArrived(long nowMs) {
        modestUntilMs = nowMs + MODEST_FOR_MS;
    }

    /** An entry is full for modest writes once it has so many of their rows, and likewise for the others. */
    int rows(long nowMs) {
        return nowMs < modestUntilMs ? rows : Integer.MAX_VALUE;
    }

    /** @param workMs without the round trip to a majority */
    void committed(int entryRows, long workMs) {
        if (Math.min(entryRows, rows) <= LEAST_ROWS) {
            smallestMs += (workMs - smallestMs) / 4;
        }
        double targetMs = Math.max(TARGET_MS, TIMES_THE_SMALLEST * smallestMs);
        if (entryRows >= rows || workMs > targetMs) {
            double fitting = entryRows * targetMs / Math.max(1, workMs);
            rows = Math.clamp(Math.round((rows + fitting) / 2), LEAST_ROWS, MOST_ROWS);
        }
    }
}
