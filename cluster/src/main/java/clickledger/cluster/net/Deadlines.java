package clickledger.cluster.net;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Timeouts that are nearly always cancelled. A timer for each would wake the timer's thread for each, so one is set
 * only for a deadline that is earlier than all others. Safe for any thread.
 */
final class Deadlines {
    private static final Logger LOG = LoggerFactory.getLogger(Deadlines.class);
    private static final long NEVER = Long.MAX_VALUE;

    private record Deadline(long atMs, long number, Runnable action) {}

    private final NodeLoop loop;

    // Guarded by this.
    private final TreeSet<Deadline> pending =
            new TreeSet<>(Comparator.comparingLong(Deadline::atMs).thenComparingLong(Deadline::number));
    private long numbers;
    private long timerAtMs = NEVER;

    Deadlines(NodeLoop loop) {
        this.loop = loop;
    }

    /** What a caller is told of a failure. One that is no refusal is a fault here, and is logged. */
    static Refusal refusal(Throwable failure) {
        if (!(Refusal.unwrap(failure) instanceof Refusal)) {
            LOG.warn("a request failed", Refusal.unwrap(failure));
        }
        return Refusal.of(failure);
    }

    /** Makes an answer that is worked out on this node fail as a remote one would: with a refusal, and in time. */
    CompletableFuture<?> bounded(CompletableFuture<?> answer, int self, long timeoutMs) {
        CompletableFuture<Object> bounded = new CompletableFuture<>();
        Futures.whenDone(answer, (value, failure) -> {
            if (failure == null) {
                bounded.complete(value);
            } else {
                bounded.completeExceptionally(refusal(failure));
            }
        });
        unlessDone(
                bounded,
                timeoutMs,
                () -> bounded.completeExceptionally(
                        new Refusal(Refusal.Code.UNKNOWN, "node " + self + " did not answer in time")));
        return bounded;
    }

    /** Runs the action, which must be short, unless the future completes within the time. */
    void unlessDone(CompletableFuture<?> future, long timeoutMs, Runnable action) {
        if (!future.isDone()) {
            Deadline deadline = add(loop.elapsedMs() + timeoutMs, action);
            Futures.whenDone(future, (_, _) -> remove(deadline));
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
            loop.schedule(atMs - loop.elapsedMs(), () -> takeDue(atMs).forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> takeDue(long atMs) {
        if (timerAtMs == atMs) {
            timerAtMs = NEVER;
        }
        List<Runnable> due = new ArrayList<>();
        while (!pending.isEmpty() && pending.first().atMs() <= loop.elapsedMs()) {
            due.add(pending.removeFirst().action());
        }
        setTimer();
        return due;
    }
}
