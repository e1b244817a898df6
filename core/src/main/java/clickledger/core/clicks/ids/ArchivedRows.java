package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;

/** What the id index needs of this replica's Parquet files, which are the only stored copy of its rows. */
public interface ArchivedRows {
    /** An attempt read from the archive. */
    record Row(long position, long stampMs, Attempt attempt) {}

    /** Where a segment lies in the log. */
    record Span(long endPosition, long firstStampMs, long lastStampMs) {}

    /** Whether {@link #open} can read the segment from this replica's disk. It reads nothing. For any thread. */
    boolean holds(long segment);

    /** Whether the files that it holds are the listed ones. Until then the archive may ask for the rows again. */
    default boolean holdsListed(long segment) {
        return holds(segment);
    }

    /** Writes the segment's files here and now, for rows that can't stay in memory until a copy comes. On the loop. */
    void keep(RawSegment segment);

    /** Opens a held segment, which is cheap. For any thread. */
    Reader open(long segment);

    /** Reads one segment, on one thread. It reads only the pages that it needs, and rising positions share them. */
    interface Reader {
        /** It reads nothing. */
        Span span();

        Row attemptAt(long position);

        VerdictRow verdictAt(long position);

        String idAt(long position);

        long stampAt(long position);

        long eventTimeAt(long position);

        boolean isBackfilledAt(long position);

        /** The attempt taken as a click that has had no duplicate. */
        KnownClick clickAt(long position);

        /** Visits all attempts in order, then all verdicts in order. */
        void scan(RawSegment.Visitor visitor);

        /** Searches as {@link RowSearch} does, but knows no decisions and so finds invalid attempts too. */
        RowSearch.Found<Row> attempts(
                ClickFilter filter, RowSearch.Sieve sieve, long fromPosition, long endPosition, int limit);

        default RowSearch.Found<Row> attempts(ClickFilter filter, long fromPosition, long endPosition, int limit) {
            return attempts(filter, RowSearch.Sieve.NONE, fromPosition, endPosition, limit);
        }

        RowSearch.Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit);
    }
}
