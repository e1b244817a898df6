package clickledger.core.clicks.ids;

import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;

/** A rolled segment's attempts and verdicts as they arrived, with no trace of any decision. Safe for any thread. */
public interface RawSegment {
    /** Receives attempts in order, and verdicts in order; the two need not be interleaved. */
    interface Visitor {
        /** The cursor stands on the attempt, and is valid only during the call. */
        void attempt(long position, long stampMs, AttemptRows row);

        /** All the cursor's attempts, which follow each other from that position on. */
        default void attempts(long firstPosition, long stampMs, AttemptRows rows) {
            for (long position = firstPosition; rows.next(); position++) {
                attempt(position, stampMs, rows);
            }
        }

        void verdict(long position, long stampMs, FraudVerdict verdict);
    }

    SegmentInfo info();

    /** Reads the whole segment, from memory or from its file. Call it off the loop, as often as needed. */
    void scan(Visitor visitor);
}
