package clickledger.cluster.machine;

import clickledger.testkit.ManualLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A loop that a test turns by hand, in a time of its own. Work that waits for a disk takes a millisecond. */
public final class ManualNodeLoop implements NodeLoop {
    private final ManualLoop loop = new ManualLoop();

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        loop.schedule(delayMs, task);
    }

    @Override
    public long elapsedMs() {
        return loop.elapsedMs();
    }

    /** An error, such as a power cut, comes out of the call that turns the loop. */
    @Override
    public <T> CompletableFuture<T> blocking(Callable<T> work) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        schedule(1, () -> {
            try {
                T value = work.call();
                execute(() -> outcome.complete(value));
            } catch (Exception e) {
                execute(() -> outcome.completeExceptionally(e));
            }
        });
        return outcome;
    }

    public void runFor(long durationMs) {
        loop.run(durationMs);
    }

    public void runUntil(BooleanSupplier condition) {
        for (int waitedMs = 0; !condition.getAsBoolean(); waitedMs++) {
            if (waitedMs > 60_000) {
                throw new AssertionError("the condition did not come true");
            }
            runFor(1);
        }
    }

    public <T> T await(CompletableFuture<T> outcome) {
        runUntil(outcome::isDone);
        return outcome.join();
    }
}
