package clickledger.cluster.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Timeouts that are nearly always cancelled. A timer for each would wake the timer's thread for each, so one is set
 * only for a deadline that is earlier than all others. Safe for any thread.
 */
final class Deadlines {
    private static final long NEVER = Long.MAX_VALUE;

    private record Deadline(long atMs, long number, Runnable action) {}

    // Guarded by this.
    private final TreeSet<Deadline> pending =
            new TreeSet<>(Comparator.comparingLong(Deadline::atMs).thenComparingLong(Deadline::number));
    private long numbers;
    private long timerAtMs = NEVER;

    /** Runs the action, which must be short, unless the future completes within the time. */
    void unlessDone(CompletableFuture<?> future, long timeoutMs, Runnable action) {
        if (!future.isDone()) {
            Deadline deadline = add(Elapsed.nowMs() + timeoutMs, action);
            future.whenComplete((_, _) -> remove(deadline));
        }
    }

    private synchronized Deadline add(long atMs, Runnable action) {
        Deadline deadline = new Deadline(atMs, numbers++, action);
        pending.add(deadline);
        setTimer();
        return deadline;
    }

    private synchronized void remove(Deadline deadline) {
        pending.remove(deadline);
    }

    private void setTimer() {
        if (!pending.isEmpty() && pending.first().atMs() < timerAtMs) {
            long atMs = pending.first().atMs();
            timerAtMs = atMs;
            CompletableFuture.delayedExecutor(atMs - Elapsed.nowMs(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> takeDue(atMs).forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> takeDue(long atMs) {
        if (timerAtMs == atMs) {
            timerAtMs = NEVER;
        }
        List<Runnable> due = new ArrayList<>();
        while (!pending.isEmpty() && pending.first().atMs() <= Elapsed.nowMs()) {
            due.add(pending.removeFirst().action());
        }
        setTimer();
        return due;
    }
}
