package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** The backfilled rows of one search that are not yet known to be near a stored attempt. An id is sought only while it has one. */
final class UnsettledRows {
    private record Row(long eventTimeMs, int place) {}

    private static final Comparator<Row> BY_TIME =
            Comparator.comparingLong(Row::eventTimeMs).thenComparingInt(Row::place);

    /** With those for each lookup, about what it costs to begin another pass over a segment. */
    private static final int SPARE_READS = 4096;

    private final ToLongFunction<String> hashOf;
    private final Map<String, NavigableSet<Row>> byId = new HashMap<>();
    private final Long2IntOpenHashMap idsByHash = new Long2IntOpenHashMap();
    private final BitSet near = new BitSet();
    private int hashesLeftInPass;
    private long spareReads;

    UnsettledRows(List<Attempt> attempts, ToLongFunction<String> hashOf) {
        this.hashOf = hashOf;
        for (int place = 0; place < attempts.size(); place++) {
            Attempt attempt = attempts.get(place);
            byId.computeIfAbsent(attempt.clickId(), _ -> new TreeSet<>(BY_TIME))
                    .add(new Row(attempt.eventTimeMs(), place));
        }
        byId.keySet().forEach(clickId -> idsByHash.addTo(hashOf.applyAsLong(clickId), 1));
    }

    boolean isSought(long hash) {
        return idsByHash.get(hash) > 0;
    }

    /** Gives those of the distinct hashes that are still sought. */
    long[] beginPass(long[] hashes) {
        long[] sought = Arrays.stream(hashes).filter(this::isSought).toArray();
        hashesLeftInPass = sought.length;
        spareReads = SPARE_READS + (long) SegmentHistory.ROWS_A_LOOKUP * sought.length;
        return sought;
    }

    /** Whether all its ids are settled, or it has read so many rows of settled ones that a pass without them is quicker. */
    boolean passIsOver() {
        return hashesLeftInPass == 0 || spareReads == 0;
    }

    /** Takes a valid attempt with one of the pass's hashes. */
    void compareWith(IdHistory.ClickKey stored) {
        NavigableSet<Row> rows = byId.get(stored.clickId());
        if (rows == null) {
            spareReads--;
            return;
        }
        Set<Row> settled = rows.subSet(
                new Row(stored.eventTimeMs() - ClickRules.HORIZON_MS, 0),
                new Row(stored.eventTimeMs() + ClickRules.HORIZON_MS, Integer.MAX_VALUE));
        settled.forEach(row -> near.set(row.place()));
        settled.clear();
        if (rows.isEmpty()) {
            byId.remove(stored.clickId());
            hashesLeftInPass -= idsByHash.addTo(hashOf.applyAsLong(stored.clickId()), -1) == 1 ? 1 : 0;
        }
    }

    /** The places of the settled rows. */
    BitSet near() {
        return near;
    }
}
