package clickledger.server.http;

import clickledger.core.replica.Done;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queue for the threads that read large bodies. Tokens take turns. A body that has waited too long is refused unread: its
 * shards could not confirm it in time, and reading it would make the next one late too. Safe for any thread.
 */
final class LargeBodies {
    private static final int MAX_WAITING_OF_A_TOKEN = 32;

    private final Executor threads;

    /** Guarded by this. No line is empty, and one that is given a turn goes to the end. */
    private final SequencedMap<String, Queue<CompletableFuture<Done>>> lines = new LinkedHashMap<>();

    LargeBodies(Executor threads) {
        this.threads = threads;
    }

    /** It fails with a 429 unless the work has begun within {@code waitMs}. */
    <T> CompletableFuture<T> inTurn(String token, Supplier<T> work, ScheduledExecutorService timers, long waitMs) {
        CompletableFuture<Done> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenApply(_ -> work.get());
        if (!enter(token, turn)) {
            return CompletableFuture.failedFuture(tooMany());
        }
        Future<?> timer = timers.schedule(() -> refuse(token, turn), waitMs, TimeUnit.MILLISECONDS);
        try {
            threads.execute(this::giveTurn);
        } catch (RejectedExecutionException _) {
            refuse(token, turn);
        }
        return result.whenComplete((_, _) -> timer.cancel(false));
    }

    private void giveTurn() {
        CompletableFuture<Done> turn = next();
        if (turn != null) {
            turn.complete(Done.DONE);
        }
    }

    private void refuse(String token, CompletableFuture<Done> turn) {
        if (leave(token, turn)) {
            turn.completeExceptionally(tooMany());
        }
    }

    private synchronized boolean enter(String token, CompletableFuture<Done> turn) {
        Queue<CompletableFuture<Done>> line = lines.computeIfAbsent(token, _ -> new ArrayDeque<>());
        return line.size() < MAX_WAITING_OF_A_TOKEN && line.add(turn);
    }

    @SuppressWarnings("UndefinedEquals") // Its identity is meant.
    private synchronized boolean leave(String token, CompletableFuture<Done> turn) {
        Queue<CompletableFuture<Done>> line = lines.get(token);
        boolean waited = line != null && line.remove(turn);
        lines.computeIfPresent(token, (_, rest) -> rest.isEmpty() ? null : rest);
        return waited;
    }

    private synchronized @Nullable CompletableFuture<Done> next() {
        Map.Entry<String, Queue<CompletableFuture<Done>>> first = lines.pollFirstEntry();
        if (first == null) {
            return null;
        }
        if (first.getValue().size() > 1) {
            lines.put(first.getKey(), first.getValue());
        }
        return first.getValue().remove();
    }

    private static Problem tooMany() {
        return Problem.overloaded("too many large requests are waiting; nothing was stored, so send it again");
    }
}
