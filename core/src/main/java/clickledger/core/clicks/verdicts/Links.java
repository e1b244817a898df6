package clickledger.core.clicks.verdicts;

import java.util.Collections;
import java.util.SortedMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The clicks of those duplicates in a log entry that a void may wait for, where the id has a backfilled attempt. Only a search
 * can tell them.
 *
 * @param clicks by the duplicate's place in the entry
 */
public record Links(SortedMap<Integer, Charge> clicks) {
    public static final Links NONE = new Links(Collections.emptySortedMap());

    /** Stands for a click that is no longer kept. */
    public static final Charge LOST = new Charge(0, 0, 0, 0);

    /** By the row of a run that begins at this place. */
    public IntFunction<@Nullable Charge> from(long firstPlace) {
        return row -> clicks.get((int) firstPlace + row);
    }
}
