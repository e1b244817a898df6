package clickledger.server.ingest;

import java.util.concurrent.TimeUnit;

/**
 * How many items a node may have under way to one shard. A fixed number would be seconds of work for a small machine,
 * and its items would time out after they were paid for. So once even the quickest answer of a whole second has been
 * slow, which a burst or an election doesn't cause, the limit falls to what the shard gets done in the target time.
 */
final class ItemLimit {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long TARGET_NS = TimeUnit.MILLISECONDS.toNanos(400);
    /** Keeps the limit from shrinking to nothing where a slow disk or network, and no queue, makes answers slow. */
    private static final int MAX_SHRINK = 32;

    private final int maxItems;
    private volatile int items;

    // Guarded by this.
    private long windowStartNs;
    private long lastAnswerNs;
    private long answeredItems;
    private long quickestNs;

    ItemLimit(int maxItems) {
        this.maxItems = maxItems;
        items = maxItems;
    }

    int items() {
        return items;
    }

    synchronized void answered(int count, long sentNs, long nowNs) {
        // A gap in the answers is a failure or a lull, and says nothing about the shard's capacity.
        if (answeredItems == 0 || nowNs - lastAnswerNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            answeredItems = 0;
            quickestNs = Long.MAX_VALUE;
        }
        lastAnswerNs = nowNs;
        answeredItems += count;
        quickestNs = Math.min(quickestNs, nowNs - sentNs);
        long elapsedNs = nowNs - windowStartNs;
        if (elapsedNs >= WINDOW_NS) {
            long wanted = quickestNs > TARGET_NS ? answeredItems * TARGET_NS / elapsedNs : items + items / 4;
            items = Math.clamp(wanted, maxItems / MAX_SHRINK, maxItems);
            answeredItems = 0;
        }
    }
}
