package clickledger.core.ledger.read;

import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Gives entries their revision numbers and running totals, which are not stored. One cursor, over few runs, finds the
 * windows that have a wanted entry; another reads each such window from its first revision.
 */
final class Revisions {
    private final View view;
    private final RowCursor history;
    private final Predicate<Row> wanted;
    private final Place after;
    private final List<LedgerEntry> found = new ArrayList<>();

    /** A revision of a window, as a place in key order. All zeros are before every entry. */
    record Place(long advertiserId, long adId, int minute, long revision) {
        static final Place START = new Place(0, 0, 0, 0);

        static Place of(LedgerEntry entry) {
            return new Place(entry.advertiserId(), entry.adId(), entry.minute(), entry.revision());
        }

        boolean seek(RowCursor cursor) {
            return cursor.seek(advertiserId, Row.hourOf(minute), adId, minute);
        }

        boolean isWindowOf(Row row) {
            return row.minute == minute && row.adId == adId && row.advertiserId == advertiserId;
        }
    }

    Revisions(View view, RowCursor history, Predicate<Row> wanted, Place after) {
        this.view = view;
        this.history = history;
        this.wanted = wanted;
        this.after = after;
    }

    /**
     * The first {@code limit} wanted entries after the place.
     *
     * @param inScope moves the cursor on to a window that may be wanted, and says whether there is one
     */
    List<LedgerEntry> collect(RowCursor candidates, Predicate<RowCursor> inScope, int limit) {
        boolean more = after.seek(candidates);
        while (more && found.size() < limit && inScope.test(candidates)) {
            Row row = candidates.row();
            if (wanted.test(row)) {
                readWindow(new Place(row.advertiserId, row.adId, row.minute, 0), limit);
                more = candidates.seek(row.advertiserId, row.hour, row.adId, row.minute + 1);
            } else {
                more = candidates.next();
            }
        }
        return found;
    }

    private void readWindow(Place window, int limit) {
        Sum total = new Sum();
        for (boolean more = window.seek(history);
                more && found.size() < limit && window.isWindowOf(history.row());
                more = history.next()) {
            Row row = history.row();
            total.add(row);
            if (wanted.test(row) && (!after.isWindowOf(row) || total.entries > after.revision())) {
                found.add(entry(row, total));
            }
        }
    }

    private LedgerEntry entry(Row row, Sum total) {
        SortedRun run = view.runOf(row.publish);
        return new LedgerEntry(
                row.advertiserId,
                row.adId,
                row.windowStartMs(),
                total.entries,
                Reason.ofCode(row.reason),
                row.amounts(),
                total.amounts(),
                row.period,
                row.publish,
                run.watermarkMs(row.publish),
                run.recordedAtMs(row.publish));
    }
}
