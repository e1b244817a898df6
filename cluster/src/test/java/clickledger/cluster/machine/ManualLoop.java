package clickledger.cluster.machine;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A loop that a test turns by hand, in a time of its own. Work that waits for a disk takes a millisecond. */
public final class ManualLoop implements NodeLoop {
    private record Task(long dueMs, long number, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::number));
    private long nowMs;
    private long scheduled;

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        tasks.add(new Task(nowMs + delayMs, scheduled++, task));
    }

    @Override
    public long elapsedMs() {
        return nowMs;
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
        long endMs = nowMs + durationMs;
        while (!tasks.isEmpty() && tasks.peek().dueMs() <= endMs) {
            Task next = tasks.remove();
            nowMs = next.dueMs();
            next.work().run();
        }
        nowMs = endMs;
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
