package clickledger.core.replica;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs callers' work in turns, so that one who asks for much waits only for itself. Work other than queries starts on the loop.
 * It may end on any thread.
 */
public final class FairQueue {
    /**
     * How much may run and wait.
     *
     * @param waitMs after so long in the queue the caller has given up, and the work is refused and not begun
     */
    public record Limits(int running, int runningPerCaller, int waitingPerCaller, long waitMs) {}

    private record Waiting(long sinceMs, Executor starter, CompletableFuture<Done> turn) {}

    private static final class Line {
        final Queue<Waiting> waiting = new ArrayDeque<>();
        int running;
    }

    private final Loop loop;
    private final Limits limits;

    // Guarded by this. A caller that is given a turn goes to the end.
    private final SequencedMap<String, Line> lines = new LinkedHashMap<>();
    private int running;

    public FairQueue(Loop loop, Limits limits) {
        this.loop = loop;
        this.limits = limits;
    }

    /** Call it on the loop. It fails with {@code OVERLOADED} if too much of this caller's work is waiting. */
    public <T> CompletableFuture<T> run(String caller, Supplier<CompletableFuture<T>> work) {
        return run(caller, loop, work);
    }

    private <T> CompletableFuture<T> run(String caller, Executor starter, Supplier<CompletableFuture<T>> work) {
        return enter(caller, starter)
                .thenCompose(_ -> CompletableFuture.completedFuture(work)
                        .thenCompose(Supplier::get)
                        .whenComplete((_, _) -> leave(caller)));
    }

    /** {@link Loop#query}, in the caller's turn. */
    public <T> CompletableFuture<T> query(String caller, Callable<T> work) {
        return run(caller, this::startAmongQueries, () -> loop.query(work));
    }

    /** On busy cores the way through the loop takes ten times as long as a small read, and the turn would be held for all of it. */
    private void startAmongQueries(Runnable start) {
        CompletableFuture<Done> started = loop.query(() -> {
            start.run();
            return Done.DONE;
        });
        loop.whenDone(started, (_, refusal) -> {
            if (refusal != null) {
                loop.execute(start);
            }
        });
    }

    private synchronized CompletableFuture<Done> enter(String caller, Executor starter) {
        Line line = lines.computeIfAbsent(caller, _ -> new Line());
        if (running < limits.running() && line.running < limits.runningPerCaller()) {
            start(caller, line);
            return CompletableFuture.completedFuture(Done.DONE);
        }
        if (line.waiting.size() == limits.waitingPerCaller()) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Waiting waiting = new Waiting(loop.elapsedMs(), starter, new CompletableFuture<>());
        line.waiting.add(waiting);
        return waiting.turn();
    }

    private synchronized void leave(String caller) {
        running--;
        Line left = Objects.requireNonNull(lines.get(caller));
        if (--left.running == 0 && left.waiting.isEmpty()) {
            lines.remove(caller);
        }
        // A caller with nothing running goes first, so a newcomer waits for one end at most.
        lines.entrySet().stream()
                .filter(line ->
                        !line.getValue().waiting.isEmpty() && line.getValue().running < limits.runningPerCaller())
                .min(Comparator.comparingInt(line -> line.getValue().running))
                .ifPresent(next -> startWaiting(next.getKey(), next.getValue()));
    }

    private void startWaiting(String caller, Line line) {
        Waiting next = line.waiting.remove();
        start(caller, line);
        next.starter().execute(() -> {
            if (loop.elapsedMs() - next.sinceMs() <= limits.waitMs()) {
                next.turn().complete(Done.DONE);
            } else {
                leave(caller);
                next.turn().completeExceptionally(overloaded());
            }
        });
    }

    private void start(String caller, Line line) {
        running++;
        line.running++;
        lines.putLast(caller, line);
    }

    private static Refusal overloaded() {
        return new Refusal(Refusal.Code.OVERLOADED, "this token has too many reads waiting; ask again");
    }
}
