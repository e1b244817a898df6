package clickledger.storage.ids;

/**
 * The sizes at which the parts of the {@link FingerprintTable} are built. Every growth inserts all of a part's ids
 * again. Steps of 1.4 keep memory under 4 bytes an id, and insert each id about three more times.
 */
final class PartSize {
    private static final int MIN_LINES = 8;

    private static final double GROWTH = 1.4;

    /** The most that a build may leave, as a share of all entries. */
    private static final double BUILT_LOAD = 0.92;

    private PartSize() {}

    /** Whether a smaller size would do, with enough to spare that the part need not grow again at once. */
    static boolean isTooLarge(int lines, HashRange range, long ids) {
        long wanted = ids + ids / 32;
        // A part that came of a split has a size between two of its own ladder's.
        return lines * Line.ENTRIES * BUILT_LOAD >= GROWTH * wanted && linesFor(range, wanted) < lines;
    }

    /**
     * Parts fill at the same pace. So each takes its sizes from a ladder of its own, offset by its place among the
     * hashes; they then grow one after another, and the mean load stays level.
     */
    static int linesFor(HashRange range, long ids) {
        double offset = Integer.toUnsignedLong(Integer.reverse(range.prefix())) / 0x1p32;
        double lines = MIN_LINES * StrictMath.pow(GROWTH, offset);
        while (lines * Line.ENTRIES * BUILT_LOAD < ids) {
            lines *= GROWTH;
        }
        return (int) lines;
    }
}
