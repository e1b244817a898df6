package clickledger.storage.ids;

import java.util.function.Consumer;

/** A segment's packed rows, in memory or in a file. Safe for any thread. */
interface Rows {
    /** A cursor that stands on the row. */
    RowCursor read(int row);

    /** The same, for a scan: the cursor can go on for many rows, though perhaps not to the last. */
    default RowCursor readOnFrom(int row) {
        return read(row);
    }

    /** Gives every row to the action, in order. */
    void forEach(Consumer<RowCursor> action);

    /** The sources that rows name by number. */
    byte[][] sources();
}
