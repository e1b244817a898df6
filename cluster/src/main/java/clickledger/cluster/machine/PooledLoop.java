package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * A replica's loop, which has a thread only while it has tasks. While its turns are brief, that is the thread of the node's loop, which
 * has just brought the task and will send the result: see {@link Guests}. Otherwise it is one from a pool.
 */
final class PooledLoop implements ReplicaLoop, Guests.Guest {
    private static final long NO_THREAD_PAUSE_MS = 100;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Whether a thread runs its tasks, or has been asked to. */
    private final AtomicBoolean active = new AtomicBoolean();

    /** The node's loop holds only their keys, so a timer keeps no stopped replica in memory. */
    private final Map<Object, Runnable> timers = new ConcurrentHashMap<>();

    private final Brevity brevity = new Brevity();
    private final NodeLoop nodeLoop;
    private final Guests guests;
    private final Workers workers;
    private final Consumer<Throwable> onFailure;
    private final Consumer<DamagedFileException> onDamage;

    /** Held for reading by all work on other threads, so that stopping can wait for it. */
    private final ReentrantReadWriteLock offLoop = new ReentrantReadWriteLock();

    private final AtomicLong tasksBegun = new AtomicLong();
    private final AtomicLong tasksEnded = new AtomicLong();
    private volatile boolean stopped;

    PooledLoop(
            NodeLoop nodeLoop,
            Guests guests,
            Workers workers,
            Consumer<Throwable> onFailure,
            Consumer<DamagedFileException> onDamage) {
        this.workers = workers;
        this.onFailure = onFailure;
        this.onDamage = onDamage;
        this.nodeLoop = nodeLoop;
        this.guests = guests;
        // A replica begins by opening its files.
        brevity.expectLongTurns();
    }

    @Override
    public void execute(Runnable task) {
        enqueue(() -> run(task));
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        if (delayMs <= 0) {
            execute(task);
        } else if (!stopped) {
            Object key = new Object();
            timers.put(key, () -> execute(task));
            nodeLoop.schedule(delayMs, firing(timers, key));
        }
    }

    @Override
    public void runBriefly() {
        takeTurn();
        if (staysActive()) {
            findThread();
        }
    }

    @Override
    public void runElsewhere() {
        if (!(Thread.currentThread() instanceof LoopThread)) {
            // A new thread would inherit this one's priority, which may be low.
            nodeLoop.execute(this::runElsewhere);
            return;
        }
        try {
            workers.replicas().execute(() -> {
                do {
                    LoopThread.runAndHelp(this::takeTurn);
                } while (staysActive());
            });
        } catch (RejectedExecutionException | OutOfMemoryError _) {
            // The system has no thread now, or the machine is closed and drops the timer.
            nodeLoop.schedule(NO_THREAD_PAUSE_MS, this::runElsewhere);
        }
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
    public <T> CompletableFuture<T> longPass(Callable<T> work) {
        return adopt(submit(workers.longPasses(), work));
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
        timers.clear();
        CompletableFuture<Done> noTaskRuns = new CompletableFuture<>();
        enqueue(() -> noTaskRuns.complete(Done.DONE));
        return noTaskRuns.thenRunAsync(
                () -> {
                    offLoop.writeLock().lock();
                    try {
                        last.run();
                    } finally {
                        offLoop.writeLock().unlock();
                    }
                },
                workers.replicas());
    }

    private static Runnable firing(Map<Object, Runnable> timers, Object key) {
        return () -> {
            Runnable due = timers.remove(key);
            if (due != null) {
                due.run();
            }
        };
    }

    private void enqueue(Runnable task) {
        tasks.add(task);
        if (active.compareAndSet(false, true)) {
            findThread();
        }
    }

    private void findThread() {
        if (brevity.isBrief()) {
            guests.add(this);
        } else {
            runElsewhere();
        }
    }

    private void takeTurn() {
        long startNs = System.nanoTime();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
            if (System.nanoTime() - startNs > Brevity.BRIEF_NS) {
                break;
            }
        }
        brevity.turnEnded(startNs);
    }

    private boolean staysActive() {
        active.set(false);
        return !tasks.isEmpty() && active.compareAndSet(false, true);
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
