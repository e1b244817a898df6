package clickledger.server.http;

import java.util.concurrent.TimeUnit;

/**
 * Chooses one of a {@link Tempo}'s beats by the work that storing a write takes: a round that comes sooner would only queue. The time
 * that a write spends travelling is no work.
 */
final class BeatLength {
    /** It follows what holds for most of about this many rounds. */
    private static final int RECENT_ROUNDS = 16;

    private static final long QUICK_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long SPAN_NS = TimeUnit.SECONDS.toNanos(30);

    private int quickRounds;

    // The quickest writes of this span, and of the one before.
    private long leastNs = Long.MAX_VALUE;
    private long earlierLeastNs = Long.MAX_VALUE;
    private long spanStartNs;

    BeatLength(long nowNs) {
        spanStartNs = nowNs;
    }

    /** Takes the time of a round's quickest write. */
    void stored(long tookNs, Tempo tempo, long nowNs) {
        if (nowNs - spanStartNs >= SPAN_NS) {
            earlierLeastNs = leastNs;
            leastNs = Long.MAX_VALUE;
            spanStartNs = nowNs;
        }
        leastNs = Math.min(leastNs, tookNs);
        // How far it goes depends on its ids, and on who leads. No write is quicker than its way.
        long wayNs = Math.min(TimeUnit.MILLISECONDS.toNanos(tempo.longestWayMs()), Math.min(leastNs, earlierLeastNs));
        quickRounds = Math.clamp(quickRounds + (tookNs - wayNs < QUICK_NS ? 1L : -1L), -RECENT_ROUNDS, RECENT_ROUNDS);
    }

    long ms(Tempo tempo) {
        return quickRounds > 0 ? tempo.shortBeatMs() : tempo.longBeatMs();
    }
}
