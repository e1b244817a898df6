package clickledger.cluster.time;

import clickledger.core.model.ClickRules;

/**
 * Tells a steady share of old clicks from a backlog, by how long they hold the cluster time back while its lag stays the
 * same. An offset is a time less the monotonic clock.
 */
final class HeldTime {
    /** A sender may fall behind in a day's busy hours. One that gains nothing in a whole day never catches up. */
    private static final long PATIENCE_MS = ClickRules.MAX_AGE_MS;

    /** More than the jitter of a steady share's sample. */
    private static final long LEAST_GAIN_MS = 30 * 60_000;

    /** A longer pause between two notes had no clicks in it, and says nothing of their senders. */
    private static final long LONGEST_PAUSE_MS = 60_000;

    private long fromOffsetMs = Long.MIN_VALUE;
    private long heldMs;
    private long notedAtMs;

    /** Notes that the time is held at this offset now, and says whether that has lasted too long. */
    boolean isTooLong(long offsetMs, long elapsedMs) {
        if (offsetMs >= fromOffsetMs + LEAST_GAIN_MS) {
            fromOffsetMs = offsetMs;
            heldMs = 0;
        } else {
            heldMs += Math.min(elapsedMs - notedAtMs, LONGEST_PAUSE_MS);
        }
        notedAtMs = elapsedMs;
        return heldMs >= PATIENCE_MS;
    }

    void clear() {
        fromOffsetMs = Long.MIN_VALUE;
    }
}
