package clickledger.core.ledger.shard;

import clickledger.core.replica.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs steps that wait for other threads, strictly one after another. A step that fails stops the replica. */
final class StepQueue {
    private final Loop loop;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    private int unfinished;

    StepQueue(Loop loop) {
        this.loop = loop;
    }

    <T> void add(Supplier<CompletableFuture<T>> step) {
        var _ = submit(step);
    }

    /** Adds a step whose result is wanted. */
    <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> step) {
        unfinished++;
        CompletableFuture<T> result = last.thenCompose(_ -> step.get());
        last = result.thenRun(() -> unfinished--);
        loop.orStop(last);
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
}
