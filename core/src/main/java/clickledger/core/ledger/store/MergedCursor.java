package clickledger.core.ledger.store;

import clickledger.core.io.MergeHeap;
import java.util.List;

/** The entries of several runs as one sequence, each window's in revision order. */
public final class MergedCursor implements RowCursor {
    private final List<RowCursor> unstarted;
    private final MergeHeap<RowCursor> heap = new MergeHeap<>(MergedCursor::compare);
    private boolean started;

    private MergedCursor(List<RowCursor> cursors) {
        unstarted = cursors;
    }

    public static RowCursor over(List<SortedRun> runs) {
        return runs.size() == 1
                ? runs.getFirst().entries()
                : new MergedCursor(runs.stream().map(SortedRun::entries).toList());
    }

    @Override
    public boolean next() {
        if (!started) {
            return seek(0, 0, 0, 0);
        }
        if (!heap.isEmpty()) {
            heap.firstMoved(heap.first().next());
        }
        return !heap.isEmpty();
    }

    @Override
    public boolean seek(long advertiserId, int hour, long adId, int minute) {
        if (!started) {
            started = true;
            for (RowCursor cursor : unstarted) {
                if (cursor.seek(advertiserId, hour, adId, minute)) {
                    heap.add(cursor);
                }
            }
        }
        while (!heap.isEmpty() && row().compareKey(advertiserId, hour, adId, minute) < 0) {
            heap.firstMoved(heap.first().seek(advertiserId, hour, adId, minute));
        }
        return !heap.isEmpty();
    }

    @Override
    public Row row() {
        return heap.first().row();
    }

    /** No publish is in two runs, so there are no ties. */
    private static int compare(RowCursor one, RowCursor other) {
        int order = one.row().compareKey(other.row());
        return order != 0 ? order : Long.compare(one.row().publish, other.row().publish);
    }
}
