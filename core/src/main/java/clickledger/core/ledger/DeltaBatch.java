package clickledger.core.ledger;

/**
 * One ledger shard's part of a click shard's batch.
 *
 * @param number 1, 2, 3 and so on for each source, with no gaps
 * @param throughMs every change stamped before this time is in this batch or an earlier one
 * @param endPosition the position that the source's next attempt or verdict takes after this batch, by which a
 *     revision's causes are found in the archive
 * @param rows packed {@link DeltaRows}, at most {@link #MAX_ROW_BYTES}
 */
public record DeltaBatch(long number, long throughMs, long endPosition, byte[] rows) {
    /** A batch must fit into one log entry. */
    public static final int MAX_ROW_BYTES = 12 << 20;
}
