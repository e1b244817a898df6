package clickledger.server.http;

/**
 * Chooses for how many seconds a refused batch is to stay away. It must be read to be refused, which costs half as much as taking it. So
 * a great backlog that came back every second would take the time in which it could be stored. The waits therefore grow with a
 * loop's refusals. They differ from each other, so that senders return evenly and some soon. It runs on that loop.
 */
final class RetryAfter {
    static final int LONGEST_SECONDS = 9;

    /** So many take about a thirtieth of a loop's time. */
    static final int CHEAP_REFUSALS_PER_SECOND = 1000;

    private static final long SECOND_MS = 1000;

    private long secondStartMs;
    private int refusals;
    private int longestSeconds = 1;

    RetryAfter(long nowMs) {
        secondStartMs = nowMs;
    }

    int secondsForRefusalAt(long nowMs) {
        long elapsedMs = nowMs - secondStartMs;
        if (elapsedMs >= SECOND_MS) {
            double excess = elapsedMs < 2 * SECOND_MS ? (double) refusals / CHEAP_REFUSALS_PER_SECOND : 0;
            // At most twice as long, since the waits that were given show only later.
            longestSeconds = Math.clamp(Math.round(longestSeconds * Math.min(2, excess)), 1, LONGEST_SECONDS);
            secondStartMs = nowMs;
            refusals = 0;
        }
        return 1 + refusals++ % longestSeconds;
    }
}
