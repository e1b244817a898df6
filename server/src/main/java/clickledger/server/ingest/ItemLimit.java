package clickledger.server.ingest;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How many items a node may have under way to one shard. At rest that is room to ride out a failover or a burst, whose
 * queue then shrinks. Once a queue overflows, has grown for a second, or has stood for two, more is offered than the shard can do, and waiting
 * helps nobody. Then the limit is what the shard gets done in the target time, until nothing is refused for three seconds.
 *
 * <p>Items that travel stand in no queue. So all times are judged without the way to the leader and its majority, and the limit has room
 * for that on top. Near and far nodes then keep the same queue, and a detour is no overload.
 */
final class ItemLimit {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int WINDOWS_PER_SECOND = 4;
    private static final int STANDING_WINDOWS = 2 * WINDOWS_PER_SECOND;

    /** Refused senders stay away for a second or two, and then come back together. */
    private static final int CALM_SECONDS = 3;

    private static final long TARGET_NS = TimeUnit.MILLISECONDS.toNanos(80);
    /** Less than this from one window to the next is noise. */
    private static final long GROWTH_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** There is a queue if even the quickest answers wait this long, and so many items with them. A trickle is slow for other reasons. */
    private static final long QUEUED_NS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final int QUEUED_ITEMS = 512;

    /** Each node gets this share of the usual limit on top, which evens out their turns at a shard. */
    private static final int EQUAL_SHARE = 128;

    private final int usualItems;
    private final LongSupplier wayMs;
    private volatile int items;
    private volatile boolean refusedInWindow;
    private volatile long queuedUntilNs = Long.MIN_VALUE;

    // Guarded by this.
    /** Of each window of the last minute that was spent at rest. */
    private final long[] quickestAtRestNs = new long[60 * WINDOWS_PER_SECOND];

    private int nextAtRest;
    private boolean begun;
    private long windowStartNs;
    private long lastAnswerNs;
    private long answeredItems;
    private long wayNs;
    private long quickestNs;
    private long slowestNs;
    private Window previous = Window.NONE;
    private boolean overloaded;
    private long overloadedSinceNs;
    private long targetNs;
    private long bestPerSecond;
    private int losingWindows;
    private int longWindows;
    private int calmWindows;
    private int starvedWindows;

    private record Window(long perSecond, long quickestNs, long slowestNs, boolean refused) {
        static final Window NONE = new Window(0, 0, 0, false);
    }

    /** At rest the limit is a second of the traffic, from one to two times {@code usualItems}. */
    ItemLimit(int usualItems, LongSupplier wayMs) {
        this.wayMs = wayMs;
        this.usualItems = usualItems;
        items = usualItems;
        Arrays.fill(quickestAtRestNs, Long.MAX_VALUE);
    }

    int items() {
        return items;
    }

    /** Whether items have stood in a queue in the last second. Every node sees that, also one that has had to refuse none. */
    boolean hasQueue(long nowNs) {
        return nowNs < queuedUntilNs;
    }

    /** The node has refused items of this shard, or a whole request. */
    void refused() {
        refusedInWindow = true;
    }

    synchronized void answered(int count, long sentNs, long nowNs) {
        // A gap in the answers is a failure or a lull, and says nothing about the shard's capacity.
        if (!begun || nowNs - lastAnswerNs >= SECOND_NS) {
            begun = true;
            startWindow(nowNs);
            if (!overloaded || nowNs - lastAnswerNs >= CALM_SECONDS * SECOND_NS) {
                rest();
                items = Math.max(items, usualItems);
            }
        }
        lastAnswerNs = nowNs;
        answeredItems += count;
        quickestNs = Math.min(quickestNs, nowNs - sentNs);
        slowestNs = Math.max(slowestNs, nowNs - sentNs);
        long elapsedNs = nowNs - windowStartNs;
        if (elapsedNs >= SECOND_NS / WINDOWS_PER_SECOND) {
            // Heartbeats may still tell of a longer way than the answers have taken.
            wayNs = Math.min(TimeUnit.MILLISECONDS.toNanos(wayMs.getAsLong()), quickestNs);
            endWindow(new Window(
                    answeredItems * SECOND_NS / elapsedNs, quickestNs - wayNs, slowestNs - wayNs, refusedInWindow));
            startWindow(nowNs);
        }
    }

    private void startWindow(long nowNs) {
        windowStartNs = nowNs;
        answeredItems = 0;
        quickestNs = Long.MAX_VALUE;
        slowestNs = 0;
        refusedInWindow = false;
    }

    private void endWindow(Window window) {
        if (overloaded) {
            watchOverload(window);
        } else {
            watchRest(window);
        }
        if (isQueued(window) && isQueued(previous)) {
            queuedUntilNs = lastAnswerNs + SECOND_NS;
        }
        // One pause of the shard's must not starve it afterwards.
        long perSecond = Math.max(window.perSecond, previous.perSecond);
        long wanted = overloaded
                ? (long) (perSecond * (double) (wayNs + targetNs) / SECOND_NS) + usualItems / EQUAL_SHARE
                : Math.max(perSecond, usualItems);
        // Few answers that were all quick mean that few were asked for.
        boolean unused = overloaded && window.slowestNs < targetNs;
        items = Math.clamp(wanted, unused ? items : 1, 2 * usualItems);
        previous = window;
    }

    private void watchRest(Window window) {
        quickestAtRestNs[nextAtRest] = window.quickestNs;
        nextAtRest = (nextAtRest + 1) % quickestAtRestNs.length;
        targetNs = targetFor(unqueuedNs());
        boolean growing = window.refused || window.quickestNs > previous.quickestNs + GROWTH_NS;
        losingWindows = window.quickestNs > targetNs && growing ? losingWindows + 1 : 0;
        // Senders that have run out of connections keep a queue long without making it grow.
        longWindows = window.quickestNs > targetNs * 5 / 2 ? longWindows + 1 : 0;
        long earlierNs = quickestAtRestNs[Math.floorMod(nextAtRest - STANDING_WINDOWS, quickestAtRestNs.length)];
        boolean standing = longWindows >= STANDING_WINDOWS && window.quickestNs > earlierNs - TARGET_NS;
        boolean overflowing = window.refused && previous.refused && longWindows >= 2;
        overloaded = (losingWindows >= WINDOWS_PER_SECOND && longWindows > 0) || standing || overflowing;
        overloadedSinceNs = lastAnswerNs;
    }

    private void watchOverload(Window window) {
        // If a lower limit costs throughput and answers stay slow, a disk or the network has become slow.
        bestPerSecond = Math.max(bestPerSecond, Math.max(window.perSecond, previous.perSecond));
        targetNs = Math.min(targetNs, targetFor(window.quickestNs));
        boolean drained = lastAnswerNs - wayNs - window.quickestNs - overloadedSinceNs > SECOND_NS / WINDOWS_PER_SECOND;
        boolean starved = drained && window.quickestNs > targetNs && window.perSecond < bestPerSecond * 3 / 4;
        starvedWindows = starved ? starvedWindows + 1 : 0;
        if (starvedWindows == WINDOWS_PER_SECOND) {
            long unqueuedNs = Math.min(window.quickestNs, previous.quickestNs);
            Arrays.fill(quickestAtRestNs, unqueuedNs);
            targetNs = targetFor(unqueuedNs);
            bestPerSecond = 0;
            starvedWindows = 0;
        }
        calmWindows = window.refused ? 0 : calmWindows + 1;
        if (calmWindows == CALM_SECONDS * WINDOWS_PER_SECOND) {
            rest();
        }
    }

    private boolean isQueued(Window window) {
        long waitedNs = window.quickestNs - unqueuedNs();
        return waitedNs > QUEUED_NS && window.perSecond * (double) waitedNs / SECOND_NS > QUEUED_ITEMS;
    }

    private long unqueuedNs() {
        return Arrays.stream(quickestAtRestNs).min().orElseThrow();
    }

    /** A limit below what a slow disk or network needs would leave the shard idle. */
    private static long targetFor(long unqueuedNs) {
        return Math.max(TARGET_NS, unqueuedNs * 3 / 2);
    }

    private void rest() {
        overloaded = false;
        bestPerSecond = 0;
        losingWindows = 0;
        longWindows = 0;
        calmWindows = 0;
        starvedWindows = 0;
    }
}
