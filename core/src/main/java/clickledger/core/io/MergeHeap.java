package clickledger.core.io;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Comparator;

/** Merges sorted sources: of the cursors that are on an item, it knows the one whose item comes first. */
public final class MergeHeap<C> {
    private final ObjectHeapPriorityQueue<C> heap;

    public MergeHeap(Comparator<C> byItem) {
        heap = new ObjectHeapPriorityQueue<>(byItem);
    }

    public void add(C cursor) {
        heap.enqueue(cursor);
    }

    public boolean isEmpty() {
        return heap.isEmpty();
    }

    public C first() {
        return heap.first();
    }

    /** Call it after moving {@link #first} forward, with whether that is still on an item. */
    public void firstMoved(boolean hasItem) {
        if (hasItem) {
            heap.changed();
        } else {
            heap.dequeue();
        }
    }
}
