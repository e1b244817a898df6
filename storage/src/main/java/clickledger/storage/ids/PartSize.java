package clickledger.storage.ids;

/**
 * The size at which a part of the {@link FingerprintTable} is built, and the load below which it is built smaller.
 *
 * <p>Every growth inserts all of a part's ids again. Steps of 1.3 keep memory under 4 bytes an id, and insert each id
 * four more times. While the table is small that memory doesn't matter, and steps of 4 insert each about once more.
 */
record PartSize(int lines, double leastLoad) {
    static final int MIN_LINES = 16;

    private static final double TIGHT_GROWTH = 1.3;
    private static final double ROOMY_GROWTH = 4;

    /** The most that a build may leave, as a share of all entries. */
    private static final double BUILT_LOAD = 0.90;

    /** How far below the emptiest built part one may fall, so that a steady part is not built again and again. */
    private static final double SLACK = 0.8;

    /** {@code roomyBytes} is the size up to which the whole table grows in large steps. */
    static PartSize of(HashRange range, long ids, long roomyBytes) {
        PartSize roomy = onLadder(range, ids, ROOMY_GROWTH);
        return (long) roomy.lines * Line.BYTES <= roomyBytes >> range.depth()
                ? roomy
                : onLadder(range, ids, TIGHT_GROWTH);
    }

    /**
     * Parts fill at the same pace. So each takes its sizes from a ladder of its own, offset by its place among the
     * hashes; they then grow one after another, and the mean load stays level.
     */
    private static PartSize onLadder(HashRange range, long ids, double growth) {
        double offset = Integer.toUnsignedLong(Integer.reverse(range.prefix())) / 0x1p32;
        double lines = MIN_LINES * StrictMath.pow(growth, offset);
        while (lines * Line.ENTRIES * BUILT_LOAD < ids) {
            lines *= growth;
        }
        return new PartSize((int) lines, SLACK * BUILT_LOAD / growth);
    }
}
