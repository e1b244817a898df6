package clickledger.core.replica;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Runs one replica's tasks one at a time, so that its logic needs no locks. A task that throws stops the replica,
 * which then starts again from its checkpoint. Nothing runs once the replica has stopped.
 */
public interface Loop extends Executor {
    void schedule(long delayMs, Runnable task);

    /** Elapsed real time, for lingers and intervals. Never a stamp, and never used while applying an entry. */
    long elapsedMs();

    /**
     * Runs the replica's own long work, such as writing a file, on another thread. The future completes on the loop. Publishes
     * and checkpoints queue here, so it is not for work whose size or amount a user chooses.
     */
    <T> CompletableFuture<T> background(Callable<T> work);

    /** Like {@link #background}, for a pass over as much as a day's entries. It takes seconds, and no publish waits behind it. */
    default <T> CompletableFuture<T> longPass(Callable<T> work) {
        return background(work);
    }

    /** Like {@link #background}, for work that waits for a disk and must not queue behind long computing. */
    default <T> CompletableFuture<T> blocking(Callable<T> work) {
        return background(work);
    }

    /** Like {@link #background}, for a step of a search that a user's write asks for. Only other searches wait behind it. */
    default <T> CompletableFuture<T> search(Callable<T> work) {
        return background(work);
    }

    /** Runs a read of immutable state on another thread. The future completes there, not on the loop. */
    <T> CompletableFuture<T> query(Callable<T> work);

    /** Stops the replica if the future fails. Without this, a failure in a future's last stage would go unseen. */
    default void orStop(CompletableFuture<?> work) {
        whenDone(work, (_, failure) -> {
            if (failure != null) {
                stopFor(Refusal.unwrap(failure));
            }
        });
    }

    /** Ends a chain of futures with a callback that deals with either outcome. If that throws, the replica stops. */
    default <T> void whenDone(CompletableFuture<T> work, BiConsumer<? super T, ? super Throwable> callback) {
        Futures.whenDone(work, callback, this::stopFor);
    }

    private void stopFor(Throwable cause) {
        execute(() -> {
            throw cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause);
        });
    }
}
