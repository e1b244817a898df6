package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** One search of a shard's history for several targets. It reads files, so use it off the loop, and on one thread at a time. */
public interface SteppedSearch<T, A> {
    /** Does a moment's work, and gives what was found for the targets whose search has ended with it. */
    Map<T, A> step(IdHistory current);

    /** Gives up the search for all other ids. */
    void keepOnly(Set<String> clickIds);

    boolean isDone();

    /** All the steps at once. */
    default Map<T, A> finish(IdHistory history) {
        Map<T, A> found = new HashMap<>();
        while (!isDone()) {
            found.putAll(step(history));
        }
        return found;
    }
}
