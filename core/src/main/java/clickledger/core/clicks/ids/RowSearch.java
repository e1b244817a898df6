package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches a click shard's rows in the order of their positions, up to but without {@code endPosition}. One call reads
 * about a segment at most, and gives at most {@code limit} rows. It reads files, so use it off the loop.
 */
public interface RowSearch {
    /** The mark of the log's start, and of a row that is no longer kept. */
    long NO_MARK = 0;

    /** The mark of a position that the log has not reached. */
    long BEYOND_END = -1;

    /** The search is complete once {@code nextPosition} is its end position. */
    record Found<T>(List<T> rows, long nextPosition) {}

    /** Sees each attempt that the filter matches, before the rest of its row is read. It may see invalid ones too. */
    interface Sieve {
        Sieve NONE = (_, _, _, _) -> true;

        boolean passes(@Nullable String source, long advertiserId, long adId, long eventTimeMs);

        default boolean passes(Attempt attempt) {
            return passes(attempt.source(), attempt.advertiserId(), attempt.adId(), attempt.eventTimeMs());
        }
    }

    /** Finds clicks and duplicates, never invalid attempts. */
    Found<StoredAttempt> attempts(ClickFilter filter, Sieve sieve, long fromPosition, long endPosition, int limit);

    default Found<StoredAttempt> attempts(ClickFilter filter, long fromPosition, long endPosition, int limit) {
        return attempts(filter, Sieve.NONE, fromPosition, endPosition, limit);
    }

    /** The id of each duplicate. */
    Found<String> duplicateIds(long fromPosition, long endPosition, int limit);

    Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit);

    /**
     * The {@link #mark} of the row before a position. If that ends a segment whose file gives no answer, it has only the stamp.
     * The marks of one position {@link #agree} unless the shard loses its history.
     */
    long markBefore(long position);

    /** It is stored, so it never changes. The low half is zero only if the id is unknown. */
    static long mark(long stampMs, @Nullable String clickId) {
        return (stampMs << Integer.SIZE)
                | (clickId == null ? 0 : Integer.toUnsignedLong((clickId.hashCode() << 1) | 1));
    }

    static boolean agree(long mark, long other) {
        boolean stampsOnly = (int) mark == 0 || (int) other == 0;
        return stampsOnly ? (mark >>> Integer.SIZE) == (other >>> Integer.SIZE) : mark == other;
    }
}
