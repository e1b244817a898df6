package clickledger.storage.ids;

import clickledger.core.model.AttemptColumns;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Each id's latest valid attempt in one segment in memory. It follows the segment's rows when it is asked. On the loop only.
 *
 * <p>Looking up an entry ends, for a new id, at the very slot that the id will take. So it is <em>staged</em> there at
 * once, under the row that it will have, and costs one probe in all. No search sees a staged row. If other rows are
 * appended after all, the staged ones are taken out again.
 */
final class LatestRows {
    /** The places in an entry whose hashes were taken already, rising, each with the first row that has its hash. */
    record Taken(int[] places, int[] rows) {}

    private final RowTable table;
    private int indexedRows;

    /** The marks of the entry that is staged after the indexed rows. */
    private long[] staged = {};

    private int stagedRows;
    private final IntArrayList takenPlaces = new IntArrayList();
    private final IntArrayList takenRows = new IntArrayList();

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    LatestRows(int expectedIds) {
        table = new RowTable(expectedIds);
    }

    /** Gives the table, with all of the segment's rows in it. */
    RowTable follow(long[] marks, int rows, byte[] bytes, int[] offsets) {
        if (indexedRows < rows) {
            keepOrDropStaged(marks, rows, bytes, offsets);
            for (; indexedRows < rows; indexedRows = Math.min(rows, indexedRows + AttemptColumns.CAPACITY)) {
                index(marks, Math.min(rows, indexedRows + AttemptColumns.CAPACITY), bytes, offsets);
            }
        }
        return table;
    }

    /** Stages an entry's valid attempts, in place of any staged before. The table must have followed all rows. */
    Taken stage(long[] marks, int count) {
        dropStaged();
        table.makeRoomFor(count);
        table.hideRowsFrom(indexedRows);
        staged = LongArrays.grow(staged, count, 0);
        System.arraycopy(marks, 0, staged, 0, count);
        stagedRows = count;
        for (int from = 0; from < count; from += AttemptColumns.CAPACITY) {
            stage(from, Math.min(count, from + AttemptColumns.CAPACITY));
        }
        return new Taken(takenPlaces.toIntArray(), takenRows.toIntArray());
    }

    long memoryBytes() {
        return table.memoryBytes() + (long) Long.BYTES * staged.length;
    }

    private void stage(int from, int to) {
        touched = table.touch(staged, from, to);
        for (int place = from; place < to; place++) {
            if (RowMarks.isValidAttempt(staged[place])) {
                int row = table.putIfHashIsNew(staged[place] & IdHash.MASK, indexedRows + place);
                if (row != RowTable.NO_ROW) {
                    takenPlaces.add(place);
                    takenRows.add(row);
                }
            }
        }
    }

    /** Staging looked at hashes alone. So it holds for any rows with the same hashes, whatever their ids. */
    private void keepOrDropStaged(long[] marks, int rows, byte[] bytes, int[] offsets) {
        if (indexedRows + stagedRows <= rows && areStaged(marks)) {
            table.hideRowsFrom(Integer.MAX_VALUE);
            for (int i = 0; i < takenPlaces.size(); i++) {
                int row = indexedRows + takenPlaces.getInt(i);
                table.put(marks[row] & IdHash.MASK, row, bytes, offsets);
            }
            indexedRows += stagedRows;
            stagedRows = 0;
        }
        dropStaged();
    }

    private boolean areStaged(long[] marks) {
        for (int place = 0; place < stagedRows; place++) {
            long mark = marks[indexedRows + place];
            if (((mark ^ staged[place]) & IdHash.MASK) != 0
                    || RowMarks.isValidAttempt(mark) != RowMarks.isValidAttempt(staged[place])) {
                return false;
            }
        }
        return true;
    }

    private void dropStaged() {
        for (; stagedRows > 0; stagedRows--) {
            table.removeIfNewest(staged[stagedRows - 1] & IdHash.MASK, indexedRows + stagedRows - 1);
        }
        table.hideRowsFrom(Integer.MAX_VALUE);
        takenPlaces.clear();
        takenRows.clear();
    }

    private void index(long[] marks, int endRow, byte[] bytes, int[] offsets) {
        touched = table.touch(marks, indexedRows, endRow);
        for (int row = indexedRows; row < endRow; row++) {
            if (RowMarks.isValidAttempt(marks[row])) {
                table.put(marks[row] & IdHash.MASK, row, bytes, offsets);
            }
        }
    }
}
