package clickledger.core.clicks;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.replica.Done;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A request that the leader has admitted and not yet answered. */
sealed interface Pending {
    /** About how much it adds to a log entry. */
    int bytes();

    default int rows() {
        return switch (this) {
            case Attempts some -> some.request().count();
            case Verdicts some -> some.group().verdicts().size();
            case Advance _ -> 0;
        };
    }

    CompletableFuture<?> answer();

    record Attempts(StoreAttempts request, IdIndex.Probe probe, int bytes, CompletableFuture<Stored> answer)
            implements Pending {}

    record Verdicts(
            Writes.VerdictGroup group,
            Map<String, FiledClick> filed,
            Map<String, Lineages.Read> lineages,
            int bytes,
            CompletableFuture<Stored> answer)
            implements Pending {}

    record Advance(long nowMs, CompletableFuture<Done> answer) implements Pending {
        @Override
        public int bytes() {
            return Long.BYTES;
        }
    }
}
