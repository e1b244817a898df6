package clickledger.core.ledger.shard;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets a follower take the result of a large publish or merge from its leader, where it is being made anyway. Both follow
 * from the log alone, so it makes no difference who made them, and after any failure the follower does the work itself.
 */
final class ResultFetcher {
    /** After a leader has failed to answer, no time is spent on waiting for one for this long. */
    private static final long PAUSE_MS = 10_000;

    private final ReplicaContext context;
    private final List<CompletableFuture<?>> waiting = new ArrayList<>();
    private boolean leading;
    private long pausedUntilMs = Long.MIN_VALUE;

    ResultFetcher(ReplicaContext context) {
        this.context = context;
    }

    void lead(boolean nowLeading) {
        leading = nowLeading;
        if (leading) {
            stopWaiting();
        }
    }

    boolean isLeading() {
        return leading;
    }

    /** Turns everything that waits for the leader into this replica's own work. */
    void stopWaiting() {
        Refusal refusal = new Refusal(Refusal.Code.NOT_FOUND, "the replica has stopped waiting for its leader");
        List.copyOf(waiting).forEach(fetch -> fetch.completeExceptionally(refusal));
    }

    <R, T> CompletableFuture<T> obtain(
            Request<R> request,
            long timeoutMs,
            Function<R, CompletableFuture<T>> adopt,
            Supplier<CompletableFuture<T>> make) {
        if (leading || context.loop().elapsedMs() < pausedUntilMs) {
            return make.get();
        }
        CompletableFuture<R> fetch =
                context.shards().callLeader(context.shard(), request, timeoutMs).copy();
        waiting.add(fetch);
        return fetch.whenComplete((_, _) -> waiting.removeIf(CompletableFuture::isDone))
                .thenCompose(adopt)
                .exceptionallyCompose(failure -> {
                    if (Refusal.of(failure).code() != Refusal.Code.NOT_FOUND) {
                        pausedUntilMs = context.loop().elapsedMs() + PAUSE_MS;
                    }
                    return make.get();
                });
    }
}
