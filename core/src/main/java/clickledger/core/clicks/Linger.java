package clickledger.core.clicks;

/**
 * Decides when the next log entry leaves. An entry costs as much CPU as a thousand clicks, so a small one waits for more
 * while more keeps coming. A client that sends one request at a time gains nothing by that wait, and is spared it.
 */
final class Linger {
    /** Between any two entries. */
    private static final long SHORTEST_MS = 10;

    private static final long LONGEST_MS = 25;

    /** After this long with no request, none is taken to be coming. */
    private static final long LULL_MS = 8;

    /** About 400 clicks. */
    private static final int WORTHWHILE_BYTES = 16 << 10;

    private long proposedMs;
    private long arrivedMs;

    Linger(long nowMs) {
        proposedMs = nowMs - LONGEST_MS;
        arrivedMs = proposedMs;
    }

    void arrived(long nowMs) {
        arrivedMs = nowMs;
    }

    void proposed(long nowMs) {
        proposedMs = nowMs;
    }

    /** When to propose, unless more arrives before then. */
    long dueMs(long queuedBytes) {
        long earliestMs = proposedMs + SHORTEST_MS;
        return queuedBytes >= WORTHWHILE_BYTES
                ? earliestMs
                : Math.clamp(arrivedMs + LULL_MS, earliestMs, proposedMs + LONGEST_MS);
    }
}
