package clickledger.testkit;

import clickledger.core.replica.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A loop on the test's own thread, whose time moves only when the test says so. A task's exception reaches the test. */
public final class ManualLoop implements Loop {
    private record Task(long atMs, long order, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::order));
    private final List<Runnable> held = new ArrayList<>();
    private final List<Runnable> heldQueries = new ArrayList<>();
    private final List<Exception> failuresOffLoop = new ArrayList<>();
    private final List<Runnable> heldPasses = new ArrayList<>();
    private boolean holding;
    private boolean holdingPasses;
    private boolean holdingQueries;
    private long searchMs;
    private long nowMs;
    private long scheduled;

    /** Runs every task that is due within this time, new ones too. */
    public void run(long forMs) {
        long untilMs = nowMs + forMs;
        while (!tasks.isEmpty() && tasks.element().atMs() <= untilMs) {
            Task task = tasks.remove();
            nowMs = task.atMs();
            task.work().run();
        }
        nowMs = untilMs;
    }

    /** While true, background work waits, as behind a stalled disk. */
    public void holdBackground(boolean hold) {
        holding = hold;
        if (!hold) {
            held.forEach(this::execute);
            held.clear();
        }
    }

    /** While true, long passes wait, as behind those of other replicas. */
    public void holdLongPasses(boolean hold) {
        holdingPasses = hold;
        if (!hold) {
            heldPasses.forEach(this::execute);
            heldPasses.clear();
        }
    }

    /** While true, queries wait, as behind other slow ones. */
    public void holdQueries(boolean hold) {
        holdingQueries = hold;
        if (!hold) {
            heldQueries.forEach(this::execute);
            heldQueries.clear();
        }
    }

    /** From now on each step of a search takes this long. */
    public void delaySearches(long stepMs) {
        searchMs = stepMs;
    }

    /** What background work, searches and queries have thrown. A node's loop sees that, whatever their callers do with it. */
    public List<Exception> failuresOffLoop() {
        return List.copyOf(failuresOffLoop);
    }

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

    @Override
    public <T> CompletableFuture<T> background(Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (holding) {
            held.add(() -> complete(result, work));
        } else {
            execute(() -> complete(result, work));
        }
        return result;
    }

    @Override
    public <T> CompletableFuture<T> longPass(Callable<T> work) {
        if (!holdingPasses) {
            return background(work);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        heldPasses.add(() -> complete(result, work));
        return result;
    }

    @Override
    public <T> CompletableFuture<T> search(Callable<T> work) {
        if (searchMs == 0) {
            return background(work);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        schedule(searchMs, () -> complete(result, work));
        return result;
    }

    @Override
    public <T> CompletableFuture<T> query(Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (holdingQueries) {
            heldQueries.add(() -> complete(result, work));
        } else {
            execute(() -> complete(result, work));
        }
        return result;
    }

    private <T> void complete(CompletableFuture<T> result, Callable<T> work) {
        try {
            result.complete(work.call());
        } catch (Exception failure) {
            failuresOffLoop.add(failure);
            result.completeExceptionally(failure);
        }
    }
}
