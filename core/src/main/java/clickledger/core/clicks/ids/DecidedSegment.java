package clickledger.core.clicks.ids;

import java.util.BitSet;
import java.util.function.LongUnaryOperator;

/** A rolled segment, with what this replica made of its attempts. Rows count from the segment's first. For any thread. */
public interface DecidedSegment {
    SegmentInfo info();

    /** Whether it was ever mended. That is as durable as the mend. */
    boolean isMended();

    /** It reads the whole locator. */
    BitSet duplicateRows();

    /** Gives an attempt's event time by its position. Rising positions share their reads. */
    LongUnaryOperator eventTimes();

    /**
     * Writes a locator in which these are the duplicates, and all other valid attempts are clicks. Run the result on the
     * loop, to put it in use; the next checkpoint then names it.
     */
    Runnable mend(BitSet duplicateRows);
}
