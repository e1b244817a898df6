package clickledger.recount;

/**
 * What one recount may use. Less memory means more ranges of ids, never another result.
 *
 * @param rangeRows about how many id hashes are compared at a time
 */
public record Limits(int threads, long memoryBytes, long spillBytes, long rangeRows) {
    private static final int BYTES_PER_HASH = 80;

    /** How many times the memory of a hash a whole row takes while it is sorted and joined. */
    private static final int HASHES_PER_HISTORY_ROW = 8;

    public Limits(int threads, long memoryBytes, long spillBytes) {
        this(threads, memoryBytes, spillBytes, memoryBytes / BYTES_PER_HASH);
    }

    long rangesOfHashes(long rows) {
        return Math.ceilDiv(rows, rangeRows);
    }

    long rangesOfHistory(long rows) {
        return rangesOfHashes(rows * HASHES_PER_HISTORY_ROW);
    }
}
