package clickledger.core.sealing;

import clickledger.core.io.Since;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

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
 * @param tooOld those of the invalid attempts that came too late; null before format version 3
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
        BigInteger adjustedCostMicros,
        @Since(3) @Nullable Long tooOld,
        @Since(3) @Nullable BigInteger tooOldCostMicros) {}
