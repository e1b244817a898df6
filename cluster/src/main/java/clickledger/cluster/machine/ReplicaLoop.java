package clickledger.cluster.machine;

import clickledger.core.replica.Futures;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.concurrent.CompletableFuture;

/** A replica's {@link Loop}, as its host sees it. Safe for any thread. */
public interface ReplicaLoop extends Loop {
    /** The same outcome, delivered on the loop. */
    default <T> CompletableFuture<T> adopt(CompletableFuture<T> outcome) {
        CompletableFuture<T> onLoop = new CompletableFuture<>();
        Futures.whenDone(
                outcome,
                (value, failure) -> execute(() -> {
                    if (failure == null) {
                        onLoop.complete(value);
                    } else {
                        onLoop.completeExceptionally(Refusal.unwrap(failure));
                    }
                }));
        return onLoop;
    }

    boolean isStopped();

    long tasksBegun();

    /** One less than {@link #tasksBegun} while a task runs. */
    long tasksEnded();

    /** No task and no work starts after this call. */
    void stop();

    /** Stops, and runs {@code last} once all of the replica's work has ended, so that it may free what that used. */
    CompletableFuture<?> finish(Runnable last);
}
