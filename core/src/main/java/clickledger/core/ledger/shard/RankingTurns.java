package clickledger.core.ledger.shard;

import clickledger.core.ledger.read.Ranking;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes an advertiser's rankings a few at a time. Each holds sums of all its ads from its first piece to its last, and
 * the pieces of all take turns on the query threads, so many ranges at once would fill the heap.
 */
final class RankingTurns {
    /** Two, so that a quick one need not wait for a slow one. */
    private static final int MAX_RUNNING = 2;

    private static final int MAX_WAITING = 32;

    private final Loop loop;
    /** Guarded by this, since turns end on query threads. */
    private final Map<Long, Line> lines = new HashMap<>();

    private static final class Line {
        final Queue<CompletableFuture<Line>> waiting = new ArrayDeque<>();
        int running;
    }

    RankingTurns(Loop loop) {
        this.loop = loop;
    }

    /** Call it on the loop, where {@code make} runs too. */
    CompletableFuture<Ranking> take(long advertiserId, Supplier<CompletableFuture<Ranking>> make) {
        return enter(advertiserId)
                .thenCompose(line -> CompletableFuture.completedFuture(make)
                        .thenCompose(Supplier::get)
                        .whenComplete((_, _) -> leave(advertiserId, line)));
    }

    private synchronized CompletableFuture<Line> enter(long advertiserId) {
        Line line = lines.computeIfAbsent(advertiserId, _ -> new Line());
        if (line.running < MAX_RUNNING) {
            line.running++;
            return CompletableFuture.completedFuture(line);
        }
        if (line.waiting.size() == MAX_WAITING) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.OVERLOADED, "too many ranges of advertiser " + advertiserId + " are being ranked"));
        }
        CompletableFuture<Line> turn = new CompletableFuture<>();
        line.waiting.add(turn);
        return turn;
    }

    private synchronized void leave(long advertiserId, Line line) {
        CompletableFuture<Line> next = line.waiting.poll();
        if (next != null) {
            loop.execute(() -> next.complete(line));
        } else if (--line.running == 0) {
            lines.remove(advertiserId);
        }
    }
}
