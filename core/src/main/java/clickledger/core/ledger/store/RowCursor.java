package clickledger.core.ledger.store;

/** Moves forward over rows in key order. It starts before the first row, and belongs to one thread. */
public interface RowCursor {
    /** Moves to the next row, if there is one. */
    boolean next();

    /** Moves to the first row at or after the key, if there is one. It stays on a row that is there already. */
    boolean seek(long advertiserId, int hour, long adId, int minute);

    /** The present row, valid until the cursor moves. Callers must not change it. */
    Row row();
}
