package clickledger.core.fraud;

import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.io.Since;
import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * One sweep of a rule over what the click shards stored since its last, as positions in their logs.
 *
 * @param from all before it was judged by earlier passes
 * @param at where the sweep stands. It starts before {@code from} if a burst has only now passed the limit
 * @param fromMs every row at or after {@code from} has this stamp or a later one
 * @param endMs the same for {@code end}
 * @param endMarks by which a shard shows that it still has the history that {@code end} counts in
 */
record Pass(
        ByShard<Long> from,
        ByShard<Long> at,
        ByShard<Long> end,
        long fromMs,
        long endMs,
        @Since(2) @Nullable ByShard<Long> endMarks) {
    static ByShard<Long> starts(ShardMap map) {
        return ByShard.of(map.clickShards(), _ -> 0L);
    }

    /** As if a pass had just ended at the start of the logs. */
    static Pass beforeFirst(ShardMap map) {
        ByShard<Long> start = starts(map);
        return new Pass(start, start, start, 0, 0, null);
    }

    /** A child goes on where its parent stood. That is before the fence, since the parent refuses the searches of older maps. */
    Pass on(ShardMap map) {
        return new Pass(
                from.inheritedIn(map),
                at.inheritedIn(map),
                end.inheritedIn(map),
                fromMs,
                endMs,
                endMarks == null ? null : endMarks.inheritedIn(map));
    }

    boolean isComplete() {
        return at.equals(end);
    }

    /** Whether a shard that has this mark at the pass's end has the rows that were passed, as far as can be told. */
    boolean endsAt(ShardId shard, long mark) {
        return mark != RowSearch.BEYOND_END
                && (endMarks == null || mark == RowSearch.NO_MARK || RowSearch.agree(mark, endMarks.get(shard)));
    }

    Pass movedTo(ByShard<Long> positions) {
        return new Pass(from, positions, end, fromMs, endMs, endMarks);
    }
}
