package clickledger.core.ledger.budgets;

import clickledger.core.io.Bisection;
import java.util.List;

/**
 * Advertisers or campaigns in order of id, each with the moment of its last change. The moments have an array of their own, so that
 * finding a few changes among a million rows touches little memory.
 */
final class PacedRows<V extends PacedRows.Row> {
    interface Row {
        long id();
    }

    private static final Row[] NO_ROWS = {};
    private static final long[] NO_MOMENTS = {};

    private Row[] rows = NO_ROWS;
    private long[] changedAt = NO_MOMENTS;

    int size() {
        return rows.length;
    }

    @SuppressWarnings("unchecked") // Only addAll fills the array.
    V get(int place) {
        return (V) rows[place];
    }

    /** The place of the first row with this id or a higher one, or else the size. */
    int from(long id) {
        return (int) Bisection.first(0, rows.length, place -> rows[(int) place].id() >= id);
    }

    boolean isAt(int place, long id) {
        return place < rows.length && rows[place].id() == id;
    }

    /** The first place from this one on whose row has changed after a moment, or else the size. */
    int nextChanged(int place, long sinceMoment) {
        int at = place;
        while (at < changedAt.length && changedAt[at] <= sinceMoment) {
            at++;
        }
        return at;
    }

    void mark(int place, long moment) {
        changedAt[place] = moment;
    }

    /** Takes rows with new ids, in order. Any at all cost a copy of the rest. */
    void addAll(List<V> added, long moment) {
        if (added.isEmpty()) {
            return;
        }
        Row[] merged = new Row[rows.length + added.size()];
        long[] moments = new long[merged.length];
        int copied = 0;
        for (int count = 0; count <= added.size(); count++) {
            int end = count < added.size() ? from(added.get(count).id()) : rows.length;
            System.arraycopy(rows, copied, merged, copied + count, end - copied);
            System.arraycopy(changedAt, copied, moments, copied + count, end - copied);
            copied = end;
            if (count < added.size()) {
                merged[end + count] = added.get(count);
                moments[end + count] = moment;
            }
        }
        rows = merged;
        changedAt = moments;
    }
}
