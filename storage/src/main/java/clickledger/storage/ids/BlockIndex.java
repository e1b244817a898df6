package clickledger.storage.ids;

import clickledger.core.model.AttemptRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Leads from an attempt's row number to its block of {@link AttemptRows}. */
final class BlockIndex {
    /** The first {@code blocks} blocks. Any thread may read them while more are added. */
    record View(int[] firstRows, int[] starts, int blocks) {
        /** Returns the cursor. */
        AttemptRows moveTo(int row, AttemptRows cursor) {
            int found = Arrays.binarySearch(firstRows, 0, blocks, row);
            int block = found >= 0 ? found : -found - 2;
            cursor.moveTo(starts[block], row - firstRows[block]);
            return cursor;
        }
    }

    private final IntArrayList firstRows = new IntArrayList();
    private final IntArrayList starts = new IntArrayList();

    /** Adds attempts that are numbered from {@code firstRow}, and lie {@code shift} bytes further on than in their cursor's array. */
    void add(AttemptRows attempts, int firstRow, int shift) {
        AttemptRows all = attempts.again();
        for (int row = firstRow, run = all.nextRun(Integer.MAX_VALUE);
                run > 0;
                row += run, run = all.nextRun(Integer.MAX_VALUE)) {
            firstRows.add(row);
            starts.add(all.blockStart() + shift);
        }
    }

    boolean isEmpty() {
        return starts.isEmpty();
    }

    /** It spoils the views. */
    void clear() {
        firstRows.clear();
        starts.clear();
    }

    View view() {
        return new View(firstRows.elements(), starts.elements(), starts.size());
    }

    long memoryBytes() {
        return 2L * Integer.BYTES * starts.size();
    }
}
