package clickledger.core.clicks.backfill;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.NearTimes;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.Format;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Asks what storing these backfilled {@link AttemptRows} would answer now. */
@Format(value = "click.preview-backfill", since = 3)
public record PreviewBackfill(byte[] rows) implements Request<Stored> {
    @Override
    public Lane lane() {
        return Lane.BULK;
    }

    public CompletableFuture<Stored> answer(ReplicaContext context, LongSupplier shardStampMs, IdIndex ids) {
        return context.readBarrier().thenCompose(_ -> {
            IdHistory history = ids.history();
            long stampMs = shardStampMs.getAsLong();
            return context.loop().query(() -> search(history, stampMs));
        });
    }

    private Stored search(IdHistory history, long stampMs) {
        List<Attempt> attempts = AttemptRows.unpack(rows);
        var _ = history.prepareNearStored(attempts);
        BitSet nearStored = history.nearStored(attempts, 0);
        byte[] statuses = new byte[attempts.size()];
        for (int place = 0; place < statuses.length; place++) {
            ItemStatus status = attempts.get(place).validityAt(stampMs);
            statuses[place] =
                    (status == ItemStatus.ACCEPTED && nearStored.get(place) ? ItemStatus.DUPLICATE : status).code();
        }
        return after(new NearTimes(), attempts, new Stored(stampMs, statuses));
    }

    /** Corrects a preview for the valid rows that would be stored before each attempt. Its own are added to {@code earlier}. */
    public static Stored after(NearTimes earlier, List<Attempt> attempts, Stored alone) {
        byte[] statuses = alone.statuses().clone();
        for (int place = 0; place < statuses.length; place++) {
            if (alone.status(place) == ItemStatus.ACCEPTED || alone.status(place) == ItemStatus.DUPLICATE) {
                if (earlier.hasNear(attempts.get(place))) {
                    statuses[place] = ItemStatus.DUPLICATE.code();
                }
                earlier.add(attempts.get(place));
            }
        }
        return new Stored(alone.stampMs(), statuses);
    }
}
