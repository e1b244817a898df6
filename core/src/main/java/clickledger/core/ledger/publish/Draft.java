package clickledger.core.ledger.publish;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Publish.SourceRange;
import java.util.List;

/**
 * A publish as the log has decided it, before the work of sorting, hashing and packing. It holds either deltas or
 * adjustments.
 *
 * @param period the period of the adjustments, or the first that deltas may be billed to
 * @param deltas those that are not in the {@link PendingSums} yet
 */
public record Draft(
        long number,
        long watermarkMs,
        long recordedAtMs,
        List<SourceRange> sources,
        int period,
        List<byte[]> deltas,
        int round,
        List<Adjustment> adjustments) {}
