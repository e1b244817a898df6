package clickledger.cluster.machine;

import clickledger.core.replica.Done;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The one thread on which a node's Raft members, logs and disk identity run, so that they need no locks. Nothing on it may
 * wait. Its methods are safe for any thread.
 */
public interface NodeLoop extends Executor {
    /** A timer that can be called off, on the loop. */
    interface Alarm {
        void cancel();
    }

    void schedule(long delayMs, Runnable task);

    /** For a task that is seldom due. A real loop doesn't wake for one that was cancelled. */
    default Alarm alarm(long delayMs, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        schedule(delayMs, () -> {
            if (!cancelled.get()) {
                task.run();
            }
        });
        return () -> cancelled.set(true);
    }

    /** The monotonic clock, from an arbitrary start. */
    long elapsedMs();

    /** Runs work that waits for a disk on another thread. The future completes on the loop. Each caller bounds its share. */
    <T> CompletableFuture<T> blocking(Callable<T> work);

    /** The same outcome, delivered on the loop. */
    default <T> CompletableFuture<T> adopt(CompletableFuture<T> outcome) {
        return outcome.whenCompleteAsync((_, _) -> {}, this);
    }

    /** Completes on the loop, after the delay. */
    default CompletableFuture<Done> after(long delayMs) {
        CompletableFuture<Done> elapsed = new CompletableFuture<>();
        schedule(delayMs, () -> elapsed.complete(Done.DONE));
        return elapsed;
    }
}
