package clickledger.core.ids;

import clickledger.core.model.Attempt;
import java.util.List;

/** What the id index needs of this replica's copy of the archive. Safe for any thread. */
public interface ArchivedRows {
    /** An attempt read from the archive. */
    record Row(long position, long stampMs, Attempt attempt) {}

    /** Whether the segment's files are listed and on this replica's disk. It reads nothing. */
    boolean holds(long segment);

    /** The attempts at these rising positions of a held segment, in that order. */
    List<Row> attemptsAt(long segment, long[] positions);

    /** Reads a held segment whole. Attempts come in order and so do verdicts, but the two need not be interleaved. */
    void scan(long segment, RawSegment.Visitor visitor);

    /** Searches one held segment, as {@link RowSearch} does, but knows no decisions and so finds invalid attempts too. */
    interface Search {
        RowSearch.Found<Row> attempts(ClickFilter filter, long fromPosition, long endPosition, int limit);

        RowSearch.Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit);
    }

    Search search(long segment);
}
