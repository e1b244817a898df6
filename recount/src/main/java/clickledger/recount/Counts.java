package clickledger.recount;

import java.math.BigInteger;

/** What a period reports and doesn't bill. Conflicts are among the duplicates, and those too old among the invalid. */
public record Counts(
        long invalid,
        long duplicates,
        long conflicts,
        long unmatchedVerdicts,
        long tooOld,
        BigInteger tooOldCostMicros) {
    public static final Counts ZERO = new Counts(0, 0, 0, 0);

    public Counts(long invalid, long duplicates, long conflicts, long unmatchedVerdicts) {
        this(invalid, duplicates, conflicts, unmatchedVerdicts, 0, BigInteger.ZERO);
    }

    public Counts plus(Counts other) {
        return new Counts(
                invalid + other.invalid,
                duplicates + other.duplicates,
                conflicts + other.conflicts,
                unmatchedVerdicts + other.unmatchedVerdicts,
                tooOld + other.tooOld,
                tooOldCostMicros.add(other.tooOldCostMicros));
    }
}
