package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SocketLoop;
import clickledger.core.replica.Done;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BeatTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long YEAR_MS = Duration.ofDays(365).toMillis();
    private static final int MANY_WRITES = 20;

    private final CompletableFuture<Done> release = new CompletableFuture<>();
    private Beat beat;
    private EventLoopGroup group;

    @AfterEach
    void stopsWithoutWaitingForABeat() throws InterruptedException {
        release.complete(Done.DONE);
        beat.close();
        assertThat(group.shutdownGracefully().await(PATIENCE.toMillis())).isTrue();
    }

    @Test
    void aFewWritesLeaveAtOnceAndManyOnTheBeat() {
        NetworkLoop loop = start(YEAR_MS);
        for (int i = 0; i < 3; i++) {
            assertThat(write(loop, 1)).succeedsWithin(PATIENCE);
        }

        CompletableFuture<Done> many = write(loop, MANY_WRITES);

        for (int i = 0; i < 1_000; i++) {
            assertThat(CompletableFuture.runAsync(() -> {}, loop)).succeedsWithin(PATIENCE);
        }
        Future<?> timer = loop.schedule(() -> {}, 20, TimeUnit.MILLISECONDS);
        assertThat(timer).succeedsWithin(PATIENCE);
        assertThat(many).isNotDone();
    }

    @Test
    void noWriteIsLeftBehindAsTheBeatBeginsAndEnds() {
        start(1);
        Random random = new Random(1);
        for (int i = 0; i < 300; i++) {
            CompletableFuture<Done> one = write((NetworkLoop) group.next(), i % 10 == 0 ? MANY_WRITES : 0);
            CompletableFuture<Done> other = write((NetworkLoop) group.next(), 0);
            assertThat(CompletableFuture.allOf(one, other)).succeedsWithin(PATIENCE);
            LockSupport.parkNanos(random.nextInt(1_000_000));
        }
    }

    @Test
    void aLoopThatIsAWholeRoundBehindIsNotWaitedFor() {
        NetworkLoop loop = start(20);
        CompletableFuture<Done> stuck = new CompletableFuture<>();
        group.next().execute(() -> {
            stuck.complete(Done.DONE);
            release.join();
        });
        assertThat(stuck).succeedsWithin(PATIENCE);

        assertThat(write(loop, MANY_WRITES)).succeedsWithin(PATIENCE);
    }

    private NetworkLoop start(long beatMs) {
        beat = new Beat(() -> new Tempo(1000.0 / beatMs, beatMs, beatMs, 0));
        group = SocketLoop.group("http", 2, (all, name) -> new NetworkLoop(all, name, beat));
        return (NetworkLoop) group.next();
    }

    /** Completes when their round ends. */
    private static CompletableFuture<Done> write(NetworkLoop loop, int writes) {
        CompletableFuture<Done> sent = new CompletableFuture<>();
        loop.execute(() -> {
            for (int i = 0; i < writes; i++) {
                loop.beat.writeBegins();
            }
            loop.atEndOfRound(() -> sent.complete(Done.DONE));
        });
        return sent;
    }
}
