package clickledger.core.clicks.ids;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** All that a shard had stored at one moment, as far back as is kept. It reads files, so use it off the loop. */
public interface IdHistory {
    /** An id and an event time name at most one click. */
    record ClickKey(String clickId, long eventTimeMs) {}

    /** The clicks of some event times that have one of these ids, and were stored before a position. */
    List<StoredAttempt> clicksBefore(long position, long fromEventMs, long toEventMs, Set<String> clickIds);

    /** Finds clicks, never duplicates or invalid attempts. A key that names no click has no entry. */
    Map<ClickKey, StoredAttempt> clicks(List<ClickKey> keys);

    /**
     * The id's attempts, invalid and duplicate ones too, that were stamped from {@code fromMs} to {@code toMs}
     * inclusive: the first {@code limit} of them, in order. It costs a few reads for each segment in the range.
     */
    List<StoredAttempt> attempts(String clickId, long fromMs, long toMs, int limit);

    /** Finds rows by their content rather than their id. */
    RowSearch search();
}
