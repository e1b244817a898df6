package clickledger.bench.run;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The times between one confirmation and the next. The request that ends a silence may be a new one, which says nothing
 * of how long others have waited, so long silences are kept for the requests that complete later.
 */
final class Silences {
    private static final long SHORTEST_KEPT_NS = 20_000_000;
    private static final int MAX_KEPT = 1024;

    private record Silence(long fromNs, long toNs) {}

    private final Deque<Silence> newestFirst = new ArrayDeque<>();
    private long lastConfirmedNs;

    Silences(long startNs) {
        lastConfirmedNs = startNs;
    }

    /** Takes a confirmation, and gives the longest time in which its request was due and none was confirmed. */
    long confirmed(long dueNs, long nowNs) {
        long longestNs = Math.min(nowNs - dueNs, nowNs - lastConfirmedNs);
        for (Silence silence : newestFirst) {
            if (silence.toNs - dueNs <= longestNs) {
                break;
            }
            longestNs = Math.max(longestNs, Math.min(silence.toNs - dueNs, silence.toNs - silence.fromNs));
        }
        if (nowNs - lastConfirmedNs >= SHORTEST_KEPT_NS) {
            newestFirst.addFirst(new Silence(lastConfirmedNs, nowNs));
            if (newestFirst.size() > MAX_KEPT) {
                newestFirst.removeLast();
            }
        }
        lastConfirmedNs = nowNs;
        return longestNs;
    }
}
