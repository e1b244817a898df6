package clickledger.core.clicks.verdicts;

/**
 * A time in which an id's history was not put: the stamps after the first and before the second. It spares the reads of that time's
 * files, and changes no answer.
 */
public record Lull(long afterMs, long beforeMs) {
    /** Nothing is known. */
    public static final Lull NONE = new Lull(0, 0);

    /** The {@code afterMs} of an id that had no history. */
    public static final long EVER = Long.MIN_VALUE;

    /** Whether all the stamps from the first through the second are within it. */
    public boolean holds(long oldestMs, long newestMs) {
        return oldestMs > afterMs && newestMs < beforeMs;
    }
}
