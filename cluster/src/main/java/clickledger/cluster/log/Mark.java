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
}
