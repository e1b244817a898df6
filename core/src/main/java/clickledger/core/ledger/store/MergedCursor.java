package clickledger.core.ledger.store;

import java.util.List;

/** The entries of several runs as one sequence, each window's in revision order. */
public final class MergedCursor implements RowCursor {
    /** A binary heap of the cursors that are on a row. */
    private final RowCursor[] heap;

    private int size;
    private boolean started;

    private MergedCursor(RowCursor[] cursors) {
        heap = cursors;
    }

    public static RowCursor over(List<Run> runs) {
        return runs.size() == 1
                ? runs.getFirst().entries()
                : new MergedCursor(runs.stream().map(Run::entries).toArray(RowCursor[]::new));
    }

    @Override
    public boolean next() {
        if (!started) {
            return seek(0, 0, 0, 0);
        }
        if (size > 0) {
            reorder(heap[0].next());
        }
        return size > 0;
    }

    @Override
    public boolean seek(long advertiserId, int hour, long adId, int minute) {
        if (!started) {
            started = true;
            for (RowCursor cursor : heap) {
                if (cursor.seek(advertiserId, hour, adId, minute)) {
                    heap[size++] = cursor;
                }
            }
            for (int at = size / 2 - 1; at >= 0; at--) {
                sink(at);
            }
        }
        while (size > 0 && row().compareKey(advertiserId, hour, adId, minute) < 0) {
            reorder(heap[0].seek(advertiserId, hour, adId, minute));
        }
        return size > 0;
    }

    @Override
    public Row row() {
        return heap[0].row();
    }

    private void reorder(boolean firstHasRow) {
        if (!firstHasRow) {
            heap[0] = heap[--size];
        }
        sink(0);
    }

    private void sink(int from) {
        int at = from;
        RowCursor sinking = heap[at];
        for (int child = 2 * at + 1; child < size; child = 2 * at + 1) {
            if (child + 1 < size && before(heap[child + 1].row(), heap[child].row())) {
                child++;
            }
            if (!before(heap[child].row(), sinking.row())) {
                break;
            }
            heap[at] = heap[child];
            at = child;
        }
        heap[at] = sinking;
    }

    /** No publish is in two runs, so there are no ties. */
    private static boolean before(Row one, Row other) {
        int order = one.compareKey(other);
        return order < 0 || (order == 0 && one.publish < other.publish);
    }
}
