package clickledger.core.clicks.ids;

/**
 * Which of a log entry's attempts repeat an id. With it a replica stores the entry without looking up anything. Rows
 * are those of the open segment, which the entry's own continue.
 *
 * @param duplicates the places in the entry of the duplicates, rising
 * @param previous for each duplicate, the row of its id's previous valid attempt, or else minus the number of segments
 *     that it lies back
 * @param outlived the rows whose id has left the horizon, and has a new click in the entry
 */
public record Repeats(int[] duplicates, int[] previous, int[] outlived) {
    /** In place of the previous attempt of a backfilled duplicate, if that was stamped beyond the horizon. */
    public static final int FAR_BACK = Integer.MIN_VALUE;
}
