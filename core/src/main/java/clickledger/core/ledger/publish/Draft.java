package clickledger.core.ledger.publish;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Publish.SourceRange;
import clickledger.core.model.ByShard;
import java.util.List;

/**
 * A publish as the log has decided it, before the work of sorting, hashing and packing. It holds either deltas or
 * adjustments.
 *
 * @param period the period of the adjustments, or the first that deltas may be billed to
 * @param deltas those that are not in the {@link PendingSums} yet
 * @param netsVerdicts whether a window's voids and reinstatements always share an entry, as they did in 0.2.0
 */
public record Draft(
        long number,
        long watermarkMs,
        long recordedAtMs,
        ByShard<SourceRange> sources,
        int period,
        List<byte[]> deltas,
        boolean netsVerdicts,
        int round,
        List<Adjustment> adjustments,
        long turn) {}
