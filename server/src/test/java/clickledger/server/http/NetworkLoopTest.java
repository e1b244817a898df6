package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NetworkLoopTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long HOUR_MS = 3_600_000;

    private EventLoopGroup group;

    private NetworkLoop start(long beatMs) {
        group = NetworkLoop.group(1, beatMs);
        return (NetworkLoop) group.next();
    }

    @AfterEach
    void stopsWithoutWaitingForABeat() throws InterruptedException {
        assertThat(group.shutdownGracefully(0, 0, TimeUnit.SECONDS).await(PATIENCE.toMillis()))
                .isTrue();
    }

    @Test
    void aQuietLoopEndsItsRoundAtOnceAndTheNextOnTheBeat() {
        NetworkLoop loop = start(HOUR_MS);
        assertThat(CompletableFuture.runAsync(() -> {}, loop.endOfRound())).succeedsWithin(PATIENCE);

        CompletableFuture<Void> next = CompletableFuture.runAsync(() -> {}, loop.endOfRound());

        for (int i = 0; i < 1_000; i++) {
            assertThat(CompletableFuture.runAsync(() -> {}, loop)).succeedsWithin(PATIENCE);
        }
        Future<?> timer = loop.schedule(() -> {}, 20, TimeUnit.MILLISECONDS);
        assertThat(timer).succeedsWithin(PATIENCE);
        assertThat(next).isNotDone();
    }

    @Test
    void aBusyLoopEndsAtMostOneRoundABeat() {
        long beatMs = 20;
        NetworkLoop loop = start(beatMs);
        List<Long> endsNs = new CopyOnWriteArrayList<>();
        long startNs = System.nanoTime();
        loop.endOfRound().execute(new Runnable() {
            @Override
            public void run() {
                endsNs.add(System.nanoTime());
                loop.endOfRound().execute(this);
            }
        });

        await().atMost(PATIENCE).until(() -> endsNs.size() > 10);

        assertThat(Duration.ofNanos(endsNs.get(10) - startNs)).isGreaterThan(Duration.ofMillis(9 * beatMs));
    }
}
