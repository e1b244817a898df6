package clickledger.cluster.log;

/**
 * How far a log is known to have come. Its disk must hold that run, up to that count.
 *
 * @param run the start of the log that wrote the last of the records
 * @param count how many records it has synced in all its life. A truncation is one too, so this never falls.
 */
public record Mark(long run, long count) {
    /** Every disk covers it. */
    public static final Mark NONE = new Mark(0, 0);

    /** No disk covers it. */
    public static final Mark UNREACHABLE = new Mark(0, Long.MAX_VALUE);

    /** All that 0.2.0 wrote counts as this one run. Its count holds a ballot above an index. */
    private static final long OLD_RUN = -1;

    private static final int INDEX_BITS = 40;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;
    private static final long MAX_BALLOT = 1L << 22;

    /** What 0.2.0 marked. */
    public static Mark translated(long ballot, long index) {
        return new Mark(OLD_RUN, (Math.min(ballot, MAX_BALLOT) << INDEX_BITS) + index + 1);
    }

    /** For two marks of one log. */
    public boolean isOfLaterRunThan(Mark other) {
        return run != other.run && count > other.count;
    }

    /** For two marks of one run. A later ballot doesn't make up for missing entries. */
    boolean isWithin(Mark end) {
        return count <= end.count && (run != OLD_RUN || (count & INDEX_MASK) <= (end.count & INDEX_MASK));
    }
}
