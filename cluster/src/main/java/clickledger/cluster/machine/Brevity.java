package clickledger.cluster.machine;

import java.util.concurrent.TimeUnit;

/**
 * Whether a loop's turns have lately been so short that another thread had better take them than wake the loop's own. One long
 * turn says no for a hundred times its length, so long turns take at most a hundredth of the other thread's time. Safe for any thread.
 */
final class Brevity {
    /** About ten wake-ups. */
    static final long BRIEF_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long DOUBT_PER_NS = 100;
    private static final long LONGEST_DOUBT_NS = TimeUnit.SECONDS.toNanos(3);

    private volatile long briefFromNs = System.nanoTime();

    boolean isBrief() {
        return System.nanoTime() - briefFromNs >= 0;
    }

    void turnEnded(long startNs) {
        long nowNs = System.nanoTime();
        long tookNs = nowNs - startNs;
        if (tookNs > BRIEF_NS) {
            long fromNs = nowNs + Math.min(LONGEST_DOUBT_NS, DOUBT_PER_NS * tookNs);
            if (fromNs - briefFromNs > 0) {
                briefFromNs = fromNs;
            }
        }
    }

    void expectLongTurns() {
        briefFromNs = System.nanoTime() + LONGEST_DOUBT_NS;
    }
}
