package clickledger.cluster.host;

import clickledger.cluster.net.Elapsed;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A replica's loop, on a thread of its own. */
final class ThreadLoop implements Loop {
    private final ScheduledThreadPoolExecutor thread;
    private final Workers workers;
    private final Consumer<Throwable> onFailure;
    private final Consumer<DamagedFileException> onDamage;

    /** Held for reading by all work on other threads, so that stopping can wait for it. */
    private final ReentrantReadWriteLock offLoop = new ReentrantReadWriteLock();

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
        thread.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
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
    public <T> CompletableFuture<T> query(Callable<T> work) {
        return submit(workers.queries(), work);
    }

    /** Like {@link #background}, for work that must not queue behind long computing. */
    <T> CompletableFuture<T> blocking(Callable<T> work) {
        return adopt(submit(workers.blocking(), work));
    }

    /** Does work on the calling thread, unless the replica has stopped. Stopping waits for it. */
    <T> T offLoop(Supplier<T> work) {
        offLoop.readLock().lock();
        try {
            if (stopped) {
                throw new CancellationException("the replica has stopped");
            }
            return work.get();
        } finally {
            offLoop.readLock().unlock();
        }
    }

    /** The same outcome, delivered on the loop. */
    <T> CompletableFuture<T> adopt(CompletableFuture<T> outcome) {
        CompletableFuture<T> onLoop = new CompletableFuture<>();
        outcome.whenComplete((value, failure) -> execute(() -> {
            if (failure == null) {
                onLoop.complete(value);
            } else {
                onLoop.completeExceptionally(Refusal.unwrap(failure));
            }
        }));
        return onLoop;
    }

    boolean isStopped() {
        return stopped;
    }

    /** No task starts after this call. */
    void stop() {
        stopped = true;
    }

    /** Runs {@code last} on the loop once all of the replica's work has ended, so that it may free what that used. */
    CompletableFuture<Void> finish(Runnable last) {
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
        try {
            task.run();
        } catch (Throwable failure) {
            stop();
            onFailure.accept(failure);
        }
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
