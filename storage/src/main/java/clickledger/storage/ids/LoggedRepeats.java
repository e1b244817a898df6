package clickledger.storage.ids;

import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks what a leader found of one entry's ids, as its attempts are appended. A false duplicate would be missing from
 * stories and rules for good, so each claim is checked as far as memory allows. One that fails is taken for a click: if
 * that is wrong in turn, the recount corrects the bill.
 */
final class LoggedRepeats {
    private static final Logger LOG = LoggerFactory.getLogger(LoggedRepeats.class);

    private final Repeats repeats;
    private final SegmentBuffer open;
    private final long liveSegmentsBack;
    private final long oldestMs;
    private final int firstRow;
    private final IntArrayList marked = new IntArrayList();
    private int nextClaim;
    private int believed;

    LoggedRepeats(Repeats repeats, SegmentBuffer open, long firstLive, long stampMs) {
        this.repeats = repeats;
        this.open = open;
        liveSegmentsBack = open.number() - firstLive;
        oldestMs = stampMs - ClickRules.HORIZON_MS;
        firstRow = open.rows();
        open.touchRows(repeats.previous());
    }

    /** Returns the places of the duplicates among the rows that were just appended. */
    int[] markDuplicates(int appended) {
        int runStart = open.rows() - appended;
        int claims = Math.min(repeats.duplicates().length, repeats.previous().length);
        marked.clear();
        for (; nextClaim < claims && repeats.duplicates()[nextClaim] < open.rows() - firstRow; nextClaim++) {
            int row = firstRow + repeats.duplicates()[nextClaim];
            int earlier = repeats.previous()[nextClaim];
            if (row >= runStart && open.mayMarkDuplicate(row) && mayRepeat(row, earlier)) {
                open.markDuplicate(row, earlier);
                marked.add(row - runStart);
            }
        }
        believed += marked.size();
        return marked.toIntArray();
    }

    void finish() {
        for (int row : repeats.outlived()) {
            if (row >= 0 && row < firstRow && open.isValidAttempt(row) && open.stampAt(row) < oldestMs) {
                open.markOutlived(row);
                believed++;
            }
        }
        int ignored = repeats.duplicates().length + repeats.outlived().length - believed;
        if (ignored > 0) {
            LOG.error(
                    "{} of the repeats that the leader logged for segment {} are false, and are ignored",
                    ignored,
                    open.number());
        }
    }

    private boolean mayRepeat(int row, int earlier) {
        if (earlier == Repeats.FAR_BACK) {
            return open.view().attemptAt(row).backfill() != null;
        }
        if (earlier < 0) {
            return earlier >= -liveSegmentsBack;
        }
        return earlier < row
                && open.isValidAttempt(earlier)
                && open.haveOneId(earlier, row)
                && (open.stampAt(0) >= oldestMs || open.stampAt(earlier) >= oldestMs);
    }
}
