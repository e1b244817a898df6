package clickledger.core.clicks;

import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps rescued verdicts and retractions that may miss from being between their {@link VerdictScreen} and the log at the same
 * time. Each is screened by what has been applied, so neither would see the other.
 */
final class RescueTurns {
    private CompletableFuture<?> rescues = CompletableFuture.completedFuture(Done.DONE);
    private CompletableFuture<?> all = rescues;

    CompletableFuture<Stored> rescue(Supplier<CompletableFuture<Stored>> screenAndStore) {
        CompletableFuture<Stored> stored = after(all, screenAndStore);
        rescues = all;
        return stored;
    }

    /** These don't wait for each other. */
    CompletableFuture<Stored> undo(Supplier<CompletableFuture<Stored>> screenAndStore) {
        return after(rescues, screenAndStore);
    }

    private CompletableFuture<Stored> after(CompletableFuture<?> earlier, Supplier<CompletableFuture<Stored>> work) {
        CompletableFuture<Stored> stored = earlier.thenCompose(_ -> work.get());
        all = CompletableFuture.allOf(all, stored).exceptionally(_ -> null);
        return stored;
    }
}
