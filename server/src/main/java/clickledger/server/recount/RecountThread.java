package clickledger.server.recount;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.machine.SpareTime;
import clickledger.core.replica.Refusal;
import clickledger.recount.RecountProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs recounts one after another, and knows when they all but stand still, as on a disk that hangs or is dying. Callers are then refused, so that they
 * turn to another replica. The work is never given up, so a pause that passes loses nothing.
 */
final class RecountThread implements AutoCloseable {
    private static final int LOOKS_A_PATIENCE = 20;

    /** Less than this within the patience is no headway. It is about 200 MB hashed, 300 pages read or 300,000 rows: a moment's work. */
    private static final long LEAST_WORK = 3000;

    /** A recount takes up to half of the cores. */
    private static final double QUIET_IDLE_SHARE = 0.5;

    private final Duration patience;
    private final ThreadPoolExecutor worker;

    /** A look may block with the worker, so it has a thread of its own. */
    private final ScheduledExecutorService watcher = NodeThreads.own(Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("headway").daemon().factory()));

    /** Null while the worker is idle. */
    private volatile @Nullable RecountProgress headway;

    private final OtherWork otherWork = new OtherWork();
    private final SpareTime spareTime = new SpareTime(Path.of("/proc"), QUIET_IDLE_SHARE);
    private volatile boolean isQuiet;
    private final AtomicBoolean hasEndedATask = new AtomicBoolean();
    private volatile long movedNanos;
    private @Nullable RecountProgress lookedAt;
    private long workWhenMoved;

    /** @param name GivingWay knows those that begin with "recount". A nice value can't be taken back, and would starve it on a busy machine. */
    RecountThread(String name, int maxWaiting, Duration patience) {
        this.patience = patience;
        worker = NodeThreads.own(new ThreadPoolExecutor(
                1,
                1,
                0,
                NANOSECONDS,
                new ArrayBlockingQueue<>(maxWaiting),
                Thread.ofPlatform().name(name).daemon().factory()));
        // Otherwise it would inherit the nice value of the thread that gives it its first task.
        worker.prestartCoreThread();
        long pauseNanos = patience.toNanos() / LOOKS_A_PATIENCE;
        var _ = watcher.scheduleWithFixedDelay(this::look, pauseNanos, pauseNanos, NANOSECONDS);
    }

    /** Refuses if the task under way has stood still for longer than the patience. */
    void requireMoving() {
        if (headway != null) {
            Duration stood = Duration.ofNanos(System.nanoTime() - movedNanos);
            if (stood.compareTo(patience) > 0) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "its recount has all but stood still for " + stood.toSeconds() + " s");
            }
        }
    }

    int spareCores() {
        return otherWork.spareOf(Runtime.getRuntime().availableProcessors());
    }

    /** Whether the cores have had room for a recount in the last seconds, whoever used them. False where that can't be told. */
    boolean isQuiet() {
        return isQuiet;
    }

    <T> CompletableFuture<T> submit(Supplier<T> work) {
        try {
            requireMoving();
            return CompletableFuture.supplyAsync(() -> watched(work), worker);
        } catch (Refusal standing) {
            return CompletableFuture.failedFuture(standing);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.OVERLOADED, "too many recounts are waiting; ask again soon"));
        }
    }

    boolean isClosed() {
        return worker.isShutdown();
    }

    @Override
    public void close() {
        worker.shutdownNow();
        watcher.shutdownNow();
    }

    private <T> T watched(Supplier<T> work) {
        movedNanos = System.nanoTime();
        headway = RecountProgress.watchThisThread();
        try {
            return work.get();
        } finally {
            hasEndedATask.set(true);
            headway = null;
        }
    }

    private void look() {
        isQuiet = spareTime.isEnough();
        RecountProgress busy = headway;
        otherWork.note(hasEndedATask.getAndSet(false) || busy != null);
        if (busy == null) {
            return;
        }
        if (!busy.equals(lookedAt)) {
            lookedAt = busy;
            workWhenMoved = 0;
        }
        long work = busy.work();
        if (work - workWhenMoved >= LEAST_WORK) {
            workWhenMoved = work;
            movedNanos = System.nanoTime();
        }
    }
}
