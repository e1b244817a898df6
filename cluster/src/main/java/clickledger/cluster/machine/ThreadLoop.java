package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/** A replica's loop, on a thread of its own. */
final class ThreadLoop implements ReplicaLoop {
    private final ScheduledThreadPoolExecutor thread;
    private final Workers workers;
    private final Consumer<Throwable> onFailure;
    private final Consumer<DamagedFileException> onDamage;

    /** Held for reading by all work on other threads, so that stopping can wait for it. */
    private final ReentrantReadWriteLock offLoop = new ReentrantReadWriteLock();

    private final AtomicLong tasksBegun = new AtomicLong();
    private final AtomicLong tasksEnded = new AtomicLong();
    private volatile boolean stopped;

    ThreadLoop(String name, Workers workers, Consumer<Throwable> onFailure, Consumer<DamagedFileException> onDamage) {
        this.workers = workers;
        this.onFailure = onFailure;
        this.onDamage = onDamage;
        thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        var _ = thread.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public long elapsedMs() {
        return Elapsed.nowMs();
    }

    @Override
    public <T> CompletableFuture<T> background(Callable<T> work) {
        return adopt(submit(workers.background(), work));
    }

    @Override
    public <T> CompletableFuture<T> search(Callable<T> work) {
        return adopt(submit(workers.searches(), work));
    }

    @Override
    public <T> CompletableFuture<T> query(Callable<T> work) {
        return submit(workers.queries(), work);
    }

    @Override
    public <T> CompletableFuture<T> blocking(Callable<T> work) {
        return adopt(submit(workers.blocking(), work));
    }

    @Override
    public boolean isStopped() {
        return stopped;
    }

    @Override
    public long tasksBegun() {
        return tasksBegun.get();
    }

    @Override
    public long tasksEnded() {
        return tasksEnded.get();
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public CompletableFuture<?> finish(Runnable last) {
        stop();
        CompletableFuture<Void> finished = CompletableFuture.runAsync(
                () -> {
                    offLoop.writeLock().lock();
                    try {
                        last.run();
                    } finally {
                        offLoop.writeLock().unlock();
                    }
                },
                thread);
        return finished.whenComplete((_, _) -> thread.shutdown());
    }

    private void run(Runnable task) {
        if (stopped) {
            return;
        }
        tasksBegun.incrementAndGet();
        try {
            task.run();
        } catch (Throwable failure) {
            stop();
            onFailure.accept(failure);
        }
        tasksEnded.incrementAndGet();
    }

    private <T> CompletableFuture<T> submit(Executor pool, Callable<T> work) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        try {
            pool.execute(() -> work(work, outcome));
        } catch (RejectedExecutionException _) {
            outcome.completeExceptionally(new Refusal(Refusal.Code.OVERLOADED, "the node has too much work waiting"));
        }
        return outcome;
    }

    private <T> void work(Callable<T> work, CompletableFuture<T> outcome) {
        offLoop.readLock().lock();
        try {
            if (!stopped) {
                outcome.complete(work.call());
            }
        } catch (Throwable failure) {
            if (Refusal.unwrap(failure) instanceof DamagedFileException damage) {
                onDamage.accept(damage);
            }
            outcome.completeExceptionally(failure);
        } finally {
            offLoop.readLock().unlock();
        }
    }
}
