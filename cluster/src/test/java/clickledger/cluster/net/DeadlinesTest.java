package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.LocalMachine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final LocalMachine machine =
            new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system());
    private final Deadlines deadlines = new Deadlines(machine.loop());

    @AfterEach
    void stop() {
        machine.close();
    }

    private CompletableFuture<Long> expiryOf(long timeoutMs) {
        CompletableFuture<Long> expiry = new CompletableFuture<>();
        deadlines.unlessDone(expiry, timeoutMs, () -> expiry.complete(Elapsed.nowMs()));
        return expiry;
    }

    @Test
    void aShortTimeoutDoesNotWaitForALongOne() {
        CompletableFuture<Long> distant = expiryOf(3_600_000);
        long startMs = Elapsed.nowMs();

        assertThat(expiryOf(20)).succeedsWithin(PATIENCE).matches(atMs -> atMs >= startMs + 20);
        assertThat(distant).isNotDone();
    }

    @Test
    void aTimeoutThatIsCancelledLeavesTheLaterOnesRunning() {
        AtomicBoolean fired = new AtomicBoolean();
        CompletableFuture<Void> answered = new CompletableFuture<>();
        synchronized (deadlines) {
            deadlines.unlessDone(answered, 10, () -> fired.set(true));
            answered.complete(null);
        }

        assertThat(expiryOf(50)).succeedsWithin(PATIENCE);
        assertThat(fired).isFalse();
    }
}
