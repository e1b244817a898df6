package clickledger.core.ledger;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a click shard's batches, in order, to a ledger shard's leader. Batches that were applied before are skipped,
 * and so is all that follows a gap. The leader may apply only some; the source goes on from the answer.
 *
 * @param source the index of the click shard
 * @param children all that it has had, or null
 */
@Format("ledger.deliver-batches")
public record DeliverBatches(
        int source,
        List<DeltaBatch> batches,
        @Since(3) @Nullable List<Birth> children) implements Request<DeliverBatches.Applied> {
    public DeliverBatches(int source, List<DeltaBatch> batches) {
        this(source, batches, null);
    }

    /** The birth that closed this batch, if one did. */
    public @Nullable Birth bornAt(DeltaBatch batch) {
        return children == null
                ? null
                : children.stream()
                        .filter(child -> child.batch() == batch.number())
                        .findAny()
                        .orElse(null);
    }

    /**
     * The answer.
     *
     * @param number the source's batches up to this one are committed, and are never needed again; 0 stands for none
     * @param pauseMs how long it is until the ledger shard next publishes, and so has a use for more
     */
    @Format("ledger.applied")
    public record Applied(long number, long pauseMs) {}

    /** Whether someone waits for a watermark to make this step, which therefore waits for no interval. */
    public static boolean isAwaited(ClusterSpec spec, long fromMs, long toMs) {
        return spec.manualClock()
                ? toMs > fromMs
                : spec.calendar().firstUncutPeriod(toMs) > spec.calendar().firstUncutPeriod(fromMs);
    }
}
