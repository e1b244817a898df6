package clickledger.recount;

/**
 * What one recount may use. Less memory means fewer threads and more ranges of ids, never another result.
 *
 * @param rangeBytes the memory that the work on one range of ids is planned for
 */
public record Limits(int threads, long memoryBytes, long spillBytes, long rangeBytes) {
    private static final long BYTES_A_THREAD = 128L << 20;

    /** What a gathered row takes while it is sorted and joined. */
    private static final int BYTES_PER_HISTORY_ROW = 400;

    public Limits(int threads, long memoryBytes, long spillBytes) {
        this(
                Math.clamp(memoryBytes / BYTES_A_THREAD, 1, threads),
                Math.max(BYTES_A_THREAD, memoryBytes),
                spillBytes,
                Math.max(BYTES_A_THREAD, memoryBytes) * 3 / 4);
    }

    long rangesOfHashes(long rows) {
        return Math.ceilDiv(rows * SeenHashes.BYTES_PER_HASH, rangeBytes);
    }

    long rangesOfHistory(long rows) {
        return Math.ceilDiv(rows * BYTES_PER_HISTORY_ROW, rangeBytes);
    }
}
