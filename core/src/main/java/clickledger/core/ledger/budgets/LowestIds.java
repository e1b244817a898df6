package clickledger.core.ledger.budgets;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Something for each of the lowest ids from one on, in bounded memory. Once it holds too many, it ends earlier, and leaves the rest to the next slice. */
final class LowestIds<V> {
    private static final int USUAL_IDS = 4;

    private final Long2ObjectMap<V> values = new Long2ObjectOpenHashMap<>(USUAL_IDS);
    private final long firstId;
    private final int most;
    private final long endId;
    private long lastId;

    /** It and the slices after it cover the ids through {@code endId}. */
    LowestIds(long firstId, long endId, int most) {
        this.firstId = firstId;
        this.endId = endId;
        lastId = endId;
        this.most = Math.max(2, most);
    }

    boolean covers(long id) {
        return id >= firstId && id <= lastId;
    }

    @Nullable
    V get(long id) {
        return values.get(id);
    }

    /** Only for an id that it {@link #covers}. */
    void put(long id, V value) {
        values.put(id, value);
        if (values.size() > most) {
            long[] ids = ids();
            lastId = ids[most / 2];
            Arrays.stream(ids, most / 2 + 1, ids.length).forEach(values::remove);
        }
    }

    /** In order. */
    long[] ids() {
        long[] ids = values.keySet().toLongArray();
        Arrays.sort(ids);
        return ids;
    }

    /** Null if none is left. */
    @Nullable
    LowestIds<V> next() {
        return lastId == endId ? null : new LowestIds<>(lastId + 1, endId, most);
    }
}
