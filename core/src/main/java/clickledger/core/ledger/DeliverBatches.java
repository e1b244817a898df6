package clickledger.core.ledger;

import clickledger.core.replica.Request;
import java.util.List;

/**
 * Hands a click shard's batches, in order, to a ledger shard's leader. Batches that were applied before are skipped,
 * and so is all that follows a gap. The leader may apply only some; the source goes on from the answer.
 *
 * @param source the index of the click shard
 */
public record DeliverBatches(int source, List<DeltaBatch> batches) implements Request<DeliverBatches.Applied> {
    /** The source's batches up to this number are committed, and are never needed again. 0 stands for none. */
    public record Applied(long number) {}
}
