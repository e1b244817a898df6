package clickledger.core.clicks;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.NearTimes;
import clickledger.core.io.Format;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks what storing these backfilled {@link AttemptRows} would answer now. */
@Format(value = "click.preview-backfill", since = 3)
public record PreviewBackfill(byte[] rows) implements Request<Stored> {
    @Override
    public Lane lane() {
        return Lane.BULK;
    }

    CompletableFuture<Stored> answer(ReplicaContext context, ClickMachine machine, IdIndex ids) {
        return context.readBarrier().thenCompose(_ -> {
            IdHistory history = ids.history();
            long stampMs = machine.stampMs();
            return context.loop().query(() -> search(history, stampMs));
        });
    }

    private Stored search(IdHistory history, long stampMs) {
        List<Attempt> attempts = WritePart.attempts(rows);
        BitSet nearStored = history.nearStored(attempts, 0);
        NearTimes earlier = new NearTimes();
        byte[] statuses = new byte[attempts.size()];
        for (int place = 0; place < statuses.length; place++) {
            Attempt attempt = attempts.get(place);
            ItemStatus status = attempt.validityAt(stampMs);
            if (status == ItemStatus.ACCEPTED) {
                status = nearStored.get(place) || earlier.hasNear(attempt) ? ItemStatus.DUPLICATE : status;
                earlier.add(attempt);
            }
            statuses[place] = status.code();
        }
        return new Stored(stampMs, statuses);
    }
}
