package clickledger.core.clicks;

/**
 * Decides when the next log entry leaves. An entry costs as much CPU as a thousand clicks. Busy gateways all send on the same beat, so
 * an entry waits for as many messages as the last beats brought, and no longer. Where messages come one at a time, it leaves at once.
 */
final class Linger {
    /** How far apart the messages of one beat arrive. Large ones take their gateways longer to read. */
    private static final long LEAST_GATHER_MS = 2;

    private static final long MOST_GATHER_MS = 4;
    private static final int CLICKS_PER_GATHER_MS = 1000;

    /** How long after the last beat the next one is still expected. */
    private static final long NEXT_BEAT_MS = 12;

    /** After this long with no message, the last beats say nothing. */
    private static final long LULL_MS = 100;

    private long beatMs;
    private long gatherMs = LEAST_GATHER_MS;
    private int messages;
    private int lastMessages;
    private int earlierMessages;
    private int expectedMessages;

    Linger(long nowMs) {
        beatMs = nowMs - LULL_MS;
    }

    void arrived(long nowMs, int clicks) {
        if (nowMs - beatMs >= LULL_MS) {
            messages = 0;
            lastMessages = 0;
        }
        if (nowMs - beatMs > gatherMs) {
            expectedMessages = median(messages, lastMessages, earlierMessages);
            earlierMessages = lastMessages;
            lastMessages = messages;
            messages = 0;
            beatMs = nowMs;
            gatherMs = Math.min(MOST_GATHER_MS, LEAST_GATHER_MS + clicks / CLICKS_PER_GATHER_MS);
        }
        messages++;
    }

    /**
     * When to propose, unless more arrives before then. Verdicts and ticks ride with the next clicks, if those are sure to come soon.
     *
     * @param waitingSinceMs when the oldest of what waits came
     */
    long dueMs(boolean hasClicks, long waitingSinceMs) {
        if (!hasClicks) {
            return beatMs + NEXT_BEAT_MS;
        }
        return messages >= expectedMessages ? waitingSinceMs : Math.min(beatMs, waitingSinceMs) + gatherMs;
    }

    private static int median(int a, int b, int c) {
        return Math.clamp(a, Math.min(b, c), Math.max(b, c));
    }
}
