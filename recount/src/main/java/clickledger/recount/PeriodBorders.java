package clickledger.recount;

/**
 * One billing period as instants. The recount knows no time zone.
 *
 * @param endMs exclusive
 */
public record PeriodBorders(long startMs, long endMs, long graceMs) {
    /** The SQL has the same figures; here they only choose which files to open. */
    static final long DAY_MS = 86_400_000;

    static final long LEAD_MS = 300_000;
    static final long HORIZON_MS = DAY_MS + LEAD_MS;

    /** No change with an earlier stamp is billed to the period. */
    public long firstStampMs() {
        return startMs - LEAD_MS;
    }

    /** The recount reads the segments with stamps from here on whole, to find the period's duplicates. */
    public long wholeFromMs() {
        return firstStampMs() - HORIZON_MS;
    }

    public long previousCutMs() {
        return startMs + graceMs;
    }

    public long cutMs() {
        return endMs + graceMs;
    }
}
