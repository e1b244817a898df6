package clickledger.core.sealing;

import java.math.BigInteger;

/**
 * How a period's attempts became its billed clicks. Two sums hold:
 *
 * <pre>
 * attempts - invalid - duplicates - voided + priorPeriodClicks = clicks
 * fastPathClicks + adjustedClicks = clicks, and the same for cost
 * </pre>
 *
 * @param attempts the period's own clicks, and the invalid and duplicate attempts that it reports
 * @param conflicts those of the duplicates whose advertiser, ad or cost differed from their click's
 * @param voided the period's own clicks that were void at its cut
 * @param priorPeriodClicks the net of the late clicks, voids and reinstatements that belong to earlier periods
 * @param adjustments how many {@code recount} entries were written to the ledger
 */
public record Reconciliation(
        long attempts,
        long invalid,
        long duplicates,
        long conflicts,
        long voided,
        long priorPeriodClicks,
        BigInteger priorPeriodCostMicros,
        long clicks,
        BigInteger costMicros,
        long unmatchedVerdicts,
        long fastPathClicks,
        BigInteger fastPathCostMicros,
        long adjustments,
        long adjustedClicks,
        BigInteger adjustedCostMicros) {}
