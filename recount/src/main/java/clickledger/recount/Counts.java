package clickledger.recount;

/** What a period reports and doesn't bill. Conflicts are among the duplicates. */
public record Counts(long invalid, long duplicates, long conflicts, long unmatchedVerdicts) {
    public static final Counts ZERO = new Counts(0, 0, 0, 0);

    public Counts plus(Counts other) {
        return new Counts(
                invalid + other.invalid,
                duplicates + other.duplicates,
                conflicts + other.conflicts,
                unmatchedVerdicts + other.unmatchedVerdicts);
    }
}
