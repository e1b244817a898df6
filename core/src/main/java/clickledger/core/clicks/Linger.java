package clickledger.core.clicks;

/**
 * Decides when the next log entry leaves. An entry costs as much CPU as a thousand clicks, so a small one waits for more
 * while more keeps coming. A client that sends one request at a time gains nothing by that wait, and is spared it. Busy
 * gateways all send on the same beat, so an entry that is worth its cost waits only for the rest of that beat's messages.
 */
final class Linger {
    /** Before a small entry, since the last one. */
    private static final long SHORTEST_MS = 10;

    private static final long LONGEST_MS = 25;

    /** After this long with no request, none is taken to be coming. */
    private static final long LULL_MS = 8;

    /** How far apart the messages of one beat arrive. */
    private static final long GATHER_MS = 2;

    /** About 200 clicks. */
    private static final int WORTHWHILE_BYTES = 7 << 10;

    private static final long NEVER = Long.MAX_VALUE;

    private long proposedMs;
    private long arrivedMs;
    private long gatheredMs = NEVER;

    Linger(long nowMs) {
        proposedMs = nowMs - LONGEST_MS;
        arrivedMs = proposedMs;
    }

    void arrived(long nowMs, long queuedBytes) {
        arrivedMs = nowMs;
        if (queuedBytes >= WORTHWHILE_BYTES && gatheredMs == NEVER) {
            gatheredMs = nowMs + GATHER_MS;
        }
    }

    /** Whatever did not fit into the entry has waited already. */
    void proposed(long nowMs, long queuedBytes) {
        proposedMs = nowMs;
        gatheredMs = queuedBytes > 0 ? nowMs : NEVER;
    }

    /** When to propose, unless more arrives before then. */
    long dueMs() {
        return gatheredMs != NEVER
                ? gatheredMs
                : Math.clamp(arrivedMs + LULL_MS, proposedMs + SHORTEST_MS, proposedMs + LONGEST_MS);
    }
}
