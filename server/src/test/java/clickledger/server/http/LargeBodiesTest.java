package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LargeBodiesTest {
    private static final long LONG_MS = 600_000;

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor();

    private final List<Runnable> pool = new ArrayList<>();
    private final LargeBodies bodies = new LargeBodies(pool::add);
    private final List<String> read = new ArrayList<>();

    @Test
    void tokensTakeTurnsAndEachHasItsOwnPlaces() {
        List<CompletableFuture<Boolean>> flood =
                Stream.generate(() -> add("greedy", LONG_MS)).limit(40).toList();
        CompletableFuture<Boolean> other = add("other", LONG_MS);
        pool.forEach(Runnable::run);

        assertThat(other).isCompleted();
        assertThat(read).hasSize(33).startsWith("greedy", "other", "greedy");
        assertThat(flood.subList(32, 40)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aBodyThatHasWaitedTooLongIsNeverRead() {
        assertThat(add("late", 1)).failsWithin(Duration.ofMinutes(1));
        CompletableFuture<Boolean> next = add("next", LONG_MS);
        pool.forEach(Runnable::run);

        assertThat(next).isCompleted();
        assertThat(read).containsExactly("next");
    }

    @Test
    void itsSenderGets429WhileAllThreadsAreBusy() {
        CompletableFuture<Done> released = new CompletableFuture<>();
        Route slow = Route.post("/slow", "A write that is slow to parse")
                .takesBatchesOf(String.class, 1 << 20, _ -> {})
                .json(
                        String.class,
                        _ -> CompletableFuture.completedFuture(released.join().toString()));
        try (FakeCluster node = new FakeCluster(FakeCluster.limitsWithWriteMs(1000), List.of(slow))) {
            CompletableFuture<Object> first = CompletableFuture.anyOf(Stream.generate(() -> node.client()
                            .send("POST", "/slow", new byte[600_000])
                            .thenApply(TestClient.Answer::status))
                    .limit(10)
                    .toArray(CompletableFuture<?>[]::new));

            assertThat(first).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(429);
        } finally {
            released.complete(Done.DONE);
        }
    }

    private CompletableFuture<Boolean> add(String token, long waitMs) {
        return bodies.inTurn(token, () -> read.add(token), timers, waitMs);
    }
}
