package clickledger.storage.ids;

import clickledger.blocks.ByteReader;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.VerdictRows;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The rows that a {@link SegmentBuffer} held at one moment. Rows are only appended, so any thread may read them while
 * more are written.
 *
 * @param bytes blocks of {@link AttemptRows}, and {@link VerdictRows}
 * @param offsets of each attempt's packed id, and of each verdict
 * @param runs how many runs of rows with one stamp there are
 */
record BufferedRows(
        SegmentInfo info,
        byte[] bytes,
        int[] offsets,
        BlockIndex.View blocks,
        RowMarks marks,
        int[] runFirstRows,
        long[] runStampsMs,
        int runs)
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
        return blocks.moveTo(row, new AttemptRows(bytes));
    }

    StoredAttempt storedAt(int row) {
        return new StoredAttempt(
                info.firstPosition() + row, stampAt(row), attemptAt(row).toAttempt(), decisionAt(row));
    }

    /** Tells whether a row is a valid attempt that the filter wants. For one thread. */
    IntPredicate matcher(ClickFilter filter) {
        AttemptRows attempt = new AttemptRows(bytes);
        return row -> !isVerdict(row)
                && decisionAt(row) != Decision.INVALID
                && filter.matchesTime(blocks.moveTo(row, attempt).eventTimeMs())
                && filter.matchesAdvertiser(attempt.advertiserId())
                && filter.matchesAd(attempt.adId())
                && (filter.backfill() == null || filter.backfill().equals(attempt.backfill()))
                && (filter.source() == null || filter.source().equals(attempt.source()));
    }

    Decision decisionAt(int row) {
        return RowMarks.decisionOf(marks.marks()[row]);
    }

    VerdictRow verdictRowAt(long position) {
        int row = (int) (position - info.firstPosition());
        return new VerdictRow(position, stampAt(row), verdictAt(row));
    }

    private FraudVerdict verdictAt(int row) {
        return VerdictRows.read(new ByteReader(bytes, offsets[row], bytes.length));
    }

    @Override
    public void scan(Visitor visitor) {
        AttemptRows cursor = new AttemptRows(bytes);
        for (int row = 0; row < marks.count(); ) {
            if (isVerdict(row)) {
                visitor.verdict(info.firstPosition() + row, stampAt(row), verdictAt(row));
                row++;
            } else {
                blocks.moveTo(row, cursor);
                AttemptRows block = new AttemptRows(bytes, cursor.blockStart(), cursor.blockEnd());
                visitor.attempts(info.firstPosition() + row, stampAt(row), block);
                row += block.count();
            }
        }
    }
}
