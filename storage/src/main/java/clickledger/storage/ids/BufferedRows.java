package clickledger.storage.ids;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.ByteReader;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import clickledger.core.model.VerdictRows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link SegmentBuffer} held at one moment. Rows are only appended, so any thread may read them while
 * more are written.
 *
 * @param bytes each row at its offset, as {@link AttemptRows} or {@link VerdictRows}
 * @param runs how many runs of rows with one stamp there are
 */
record BufferedRows(
        SegmentInfo info, byte[] bytes, int[] offsets, RowMarks marks, int[] runFirstRows, long[] runStampsMs, int runs)
        implements RawSegment {

    boolean isVerdict(int row) {
        return RowMarks.kindOf(marks.marks()[row]) == RowMarks.VERDICT;
    }

    long stampAt(int row) {
        int found = Arrays.binarySearch(runFirstRows, 0, runs, row);
        return runStampsMs[found >= 0 ? found : -found - 2];
    }

    /** A cursor that stands on the attempt. */
    AttemptRows attemptAt(int row) {
        AttemptRows cursor = new AttemptRows(bytes, offsets[row], bytes.length);
        cursor.next();
        return cursor;
    }

    StoredAttempt storedAt(int row) {
        return new StoredAttempt(
                info.firstPosition() + row, stampAt(row), attemptAt(row).toAttempt(), decisionAt(row));
    }

    /** Whether the row is a valid attempt that the filter wants. {@code source} is the filter's, as UTF-8. */
    boolean matches(int row, ClickFilter filter, byte @Nullable [] source) {
        if (isVerdict(row) || decisionAt(row) == Decision.INVALID) {
            return false;
        }
        AttemptRows attempt = attemptAt(row);
        return filter.matchesTime(attempt.eventTimeMs())
                && filter.matchesAdvertiser(attempt.advertiserId())
                && filter.matchesAd(attempt.adId())
                && (source == null
                        || (attempt.sourceLength() == source.length
                                && Arrays.equals(
                                        source,
                                        0,
                                        source.length,
                                        bytes,
                                        attempt.end() - source.length,
                                        attempt.end())));
    }

    Decision decisionAt(int row) {
        return RowMarks.decisionOf(marks.marks()[row]);
    }

    VerdictRow verdictRowAt(long position) {
        int row = (int) (position - info.firstPosition());
        return new VerdictRow(position, stampAt(row), verdictAt(row));
    }

    private Verdict verdictAt(int row) {
        return VerdictRows.read(new ByteReader(bytes, offsets[row], bytes.length));
    }

    @Override
    public void scan(Visitor visitor) {
        AttemptRows cursor = new AttemptRows(bytes);
        for (int run = 0; run < runs; run++) {
            int end = run + 1 < runs ? runFirstRows[run + 1] : marks.count();
            for (int row = runFirstRows[run]; row < end; row++) {
                if (isVerdict(row)) {
                    visitor.verdict(info.firstPosition() + row, runStampsMs[run], verdictAt(row));
                } else {
                    cursor.seek(offsets[row]);
                    cursor.next();
                    visitor.attempt(info.firstPosition() + row, runStampsMs[run], cursor);
                }
            }
        }
    }
}
