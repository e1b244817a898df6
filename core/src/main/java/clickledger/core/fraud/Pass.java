package clickledger.core.fraud;

import java.util.Collections;
import java.util.List;

/**
 * One sweep of a rule over what the click shards stored since its last. Each list has a log position for each shard.
 *
 * @param from all before it was judged by earlier passes
 * @param at where the sweep stands. It starts before {@code from} if a burst has only now passed the limit
 * @param fromMs every row at or after {@code from} has this stamp or a later one
 * @param endMs the same for {@code end}
 */
record Pass(List<Long> from, List<Long> at, List<Long> end, long fromMs, long endMs) {
    /** As if a pass had just ended at the start of the logs. */
    static Pass beforeFirst(int shards) {
        List<Long> start = Collections.nCopies(shards, 0L);
        return new Pass(start, start, start, 0, 0);
    }

    boolean isComplete() {
        return at.equals(end);
    }

    Pass movedTo(List<Long> positions) {
        return new Pass(from, positions, end, fromMs, endMs);
    }
}
