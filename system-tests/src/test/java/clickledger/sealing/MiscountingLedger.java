package clickledger.sealing;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.testkit.ForwardingReplica;
import java.util.concurrent.CompletableFuture;

/** A ledger replica with three bugs in its fast path, each for one ad. */
final class MiscountingLedger extends ForwardingReplica {
    static final long DOUBLED_AD = 13;
    static final long LOST_AD = 14;

    /** Counted a minute late, so that only the digest differs. */
    static final long SHIFTED_AD = 15;

    MiscountingLedger(Replica real) {
        super(real);
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return real.handle(
                request instanceof DeliverBatches delivery
                        ? new DeliverBatches(
                                delivery.source(),
                                delivery.batches().stream()
                                        .map(MiscountingLedger::miscount)
                                        .toList())
                        : request);
    }

    private static DeltaBatch miscount(DeltaBatch batch) {
        ByteWriter rows = new ByteWriter(batch.rows().length);
        for (DeltaRows row = new DeltaRows(batch.rows()); row.next(); ) {
            int factor = row.adId() == DOUBLED_AD ? 2 : 1;
            if (row.adId() != LOST_AD) {
                DeltaRows.append(
                        rows,
                        row.advertiserId(),
                        row.adId(),
                        row.minute() + (row.adId() == SHIFTED_AD ? 1 : 0),
                        row.billingPeriod(),
                        row.kind(),
                        row.count() * factor,
                        row.costMicros() * factor);
            }
        }
        return new DeltaBatch(batch.number(), batch.throughMs(), batch.endPosition(), rows.toArray(), batch.turns());
    }
}
