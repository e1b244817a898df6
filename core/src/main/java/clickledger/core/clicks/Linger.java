package clickledger.core.clicks;

/**
 * Decides when the next log entry leaves. An entry costs as much CPU as a thousand clicks. Busy gateways all send on the same beat, so
 * an entry waits for as many messages as the last beats brought, and no longer. Where messages come one at a time, it leaves at once.
 */
final class Linger {
    /** How far apart the messages of one beat arrive. */
    private static final long GATHER_MS = 2;

    /** How long after the last beat the next one is still expected. */
    private static final long NEXT_BEAT_MS = 12;

    /** After this long with no message, the last beats say nothing. */
    private static final long LULL_MS = 100;

    private long beatMs;
    private int messages;
    private int lastMessages;
    private int earlierMessages;
    private int expectedMessages;

    Linger(long nowMs) {
        beatMs = nowMs - LULL_MS;
    }

    /** A message of clicks has come. */
    void arrived(long nowMs) {
        if (nowMs - beatMs >= LULL_MS) {
            messages = 0;
            lastMessages = 0;
        }
        if (nowMs - beatMs > GATHER_MS) {
            expectedMessages = median(messages, lastMessages, earlierMessages);
            earlierMessages = lastMessages;
            lastMessages = messages;
            messages = 0;
            beatMs = nowMs;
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
        return messages >= expectedMessages ? waitingSinceMs : Math.min(beatMs, waitingSinceMs) + GATHER_MS;
    }

    private static int median(int a, int b, int c) {
        return Math.clamp(a, Math.min(b, c), Math.max(b, c));
    }
}
