package clickledger.core.ledger.shard;

import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs steps that wait for other threads, strictly one after another. A step that fails stops the replica. */
final class Steps {
    private final Loop loop;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    private int unfinished;

    Steps(Loop loop) {
        this.loop = loop;
    }

    <T> CompletableFuture<T> add(Supplier<CompletableFuture<T>> step) {
        unfinished++;
        CompletableFuture<T> result = last.thenCompose(_ -> step.get());
        last = stopOnFailure(loop, result.thenRun(() -> unfinished--));
        return result;
    }

    /** Adds a step that is done on the loop. */
    void run(Runnable step) {
        add(() -> {
            step.run();
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Completes when the steps that were added so far are done. */
    CompletableFuture<?> settled() {
        return last;
    }

    int unfinished() {
        return unfinished;
    }

    /** A future swallows what its callbacks throw; this throws it again where the replica's host sees it. */
    static <T> CompletableFuture<T> stopOnFailure(Loop loop, CompletableFuture<T> future) {
        return future.whenComplete((_, failure) -> {
            if (failure != null) {
                Throwable cause = Refusal.unwrap(failure);
                loop.execute(() -> {
                    throw cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause);
                });
            }
        });
    }
}
