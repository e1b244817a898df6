package clickledger.core.clicks.outbox;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What each replica notes of a batch as it closes, so that the leader delivers only what other replicas have made too. */
public final class ClosedBatches {
    /** Half an hour of ticks. */
    private static final int REMEMBERED = 4096;

    /** {@code changes} is a digest of the batch's changes before they are summed, which followers seldom do. */
    public record Closed(long number, long throughMs, long endPosition, long changes) {}

    private record Noted(Closed batch, long index) {}

    private final ReplicaContext context;
    private final NavigableMap<Long, Noted> byNumber = new TreeMap<>();

    ClosedBatches(ReplicaContext context) {
        this.context = context;
    }

    void note(long index, Closed batch) {
        context.report(StateDigest.ofOutput(index, Derived.BATCH, "batch " + batch.number(), batch));
        byNumber.put(batch.number(), new Noted(batch, index));
        if (byNumber.size() > REMEMBERED) {
            byNumber.pollFirstEntry();
        }
    }

    /** Fails if a batch has changed since it closed. Those that came with the checkpoint pass as they are. */
    CompletableFuture<Done> verified(List<DeltaBatch> batches) {
        long index = -1;
        for (DeltaBatch batch : batches) {
            Noted noted = byNumber.get(batch.number());
            if (noted == null) {
                continue;
            }
            if (noted.batch().throughMs() != batch.throughMs() || noted.batch().endPosition() != batch.endPosition()) {
                return CompletableFuture.failedFuture(
                        new IllegalStateException("batch " + batch.number() + " has changed since it closed"));
            }
            index = Math.max(index, noted.index());
        }
        return context.verified(index);
    }
}
