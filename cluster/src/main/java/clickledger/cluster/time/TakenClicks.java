package clickledger.cluster.time;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The latest clicks that were not too early. A sender may repeat a whole request until its newest click is taken. If the
 * others counted each time, they would hold the time back from just that click.
 *
 * <p>A click that is forgotten counts as new, which can only delay a leap.
 */
final class TakenClicks {
    private static final int GENERATION = 1 << 17;

    private LongSet newer = new LongOpenHashSet();
    private LongSet older = LongSet.of();

    /** Whether the click with this hash is new. */
    boolean add(long hash) {
        if (newer.size() >= GENERATION) {
            older = newer;
            newer = new LongOpenHashSet();
        }
        return newer.add(hash) && !older.contains(hash);
    }

    void clear() {
        if (!newer.isEmpty()) {
            newer = new LongOpenHashSet();
            older = LongSet.of();
        }
    }
}
