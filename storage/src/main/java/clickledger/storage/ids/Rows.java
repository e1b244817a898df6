package clickledger.storage.ids;

/** A segment's packed rows in memory. Safe for any thread. */
interface Rows {
    /** A cursor that stands on the row, and can go on to the last. */
    RowCursor read(int row);

    /** The sources that rows name by number. */
    byte[][] sources();
}
