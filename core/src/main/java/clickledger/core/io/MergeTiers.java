package clickledger.core.io;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Says which sorted runs merge. Flushes are numbered, and four runs that each hold equally many consecutive ones become
 * one. A group is aligned on those numbers, so every replica makes the same files, whenever it merges.
 *
 * @param firstFlush of a run
 * @param flushes how many a run holds
 */
public record MergeTiers<R>(ToLongFunction<R> firstFlush, ToLongFunction<R> flushes) {
    private static final int FAN_IN = 4;

    /** The runs are listed oldest first, and so are the groups. No run is in two. */
    public List<List<R>> groups(List<R> runs) {
        List<List<R>> groups = new ArrayList<>();
        for (int from = 0; from + FAN_IN <= runs.size(); from++) {
            List<R> group = runs.subList(from, from + FAN_IN);
            if (isWhole(group)) {
                groups.add(List.copyOf(group));
            }
        }
        return groups;
    }

    /** The runs, itself included, whose flushes the next merge of this one would hold. Later flushes may add to them. */
    public List<R> destinedWith(R run, List<R> runs) {
        long span = flushes.applyAsLong(run) * FAN_IN;
        long group = firstFlush.applyAsLong(run) / span;
        return runs.stream()
                .filter(other -> firstFlush.applyAsLong(other) / span == group)
                .toList();
    }

    private boolean isWhole(List<R> group) {
        long first = firstFlush.applyAsLong(group.getFirst());
        long each = flushes.applyAsLong(group.getFirst());
        return first % (each * FAN_IN) == 0
                && firstFlush.applyAsLong(group.getLast()) == first + each * (FAN_IN - 1)
                && group.stream().allMatch(run -> flushes.applyAsLong(run) == each);
    }
}
