package clickledger.client.http;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Whether a node is slow as this client sees it, which its peers can't know if the fault is on the client's way to it. It goes by health
 * checks, since a node answers those by itself, while a write's time is that of the shards.
 */
final class Lateness {
    static final long UNKNOWN_NS = Long.MAX_VALUE / 4;

    /** A busy node may leave a request unread for some milliseconds. */
    private static final long MARGIN_NS = 20_000_000;

    private static final int LAST_EIGHT = 0xFF;
    private static final int LATE_CHECKS_OF_A_SLOW_NODE = 3;

    private static final int CHECKS_FOR_A_DISTANCE = 4;

    private final Deque<Long> recentNs = new ArrayDeque<>();
    private volatile long distanceNs = UNKNOWN_NS;

    /** A bit for each check. */
    private int late;

    private long lastNs = UNKNOWN_NS;
    private volatile boolean slow;

    void checked(long tookNs, long usualNs) {
        lastNs = tookNs;
        recentNs.add(tookNs);
        if (recentNs.size() == CHECKS_FOR_A_DISTANCE) {
            distanceNs = Collections.min(recentNs);
            recentNs.remove();
        }
        late = (late << 1 | (tookNs > 2 * usualNs + MARGIN_NS ? 1 : 0)) & LAST_EIGHT;
        slow = slow ? late != 0 : Integer.bitCount(late) >= LATE_CHECKS_OF_A_SLOW_NODE;
    }

    /** Very long until the first check. */
    long lastNs() {
        return lastNs;
    }

    /** The quickest of the last checks. Callable from any thread. */
    long distanceNs() {
        return distanceNs;
    }

    boolean isSuspect() {
        return late != 0;
    }

    /** Callable from any thread. */
    boolean isSlow() {
        return slow;
    }
}
