package clickledger.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog of batches on a link that they share evenly, in simulated time. */
class SendWindowTest {
    private static final int BATCH_BYTES = 67_000;
    private static final int TICK_MS = 10;
    private static final Response OK = new Response(200, "", 0, new byte[0]);

    private final List<Try> underWay = new ArrayList<>();
    private long nowMs;
    private final SendWindow window = new SendWindow(() -> nowMs * 1_000_000);
    private long confirmed;

    private static final class Try {
        final CompletableFuture<Response> answer = new CompletableFuture<>();
        double bytesLeft = BATCH_BYTES;
        long sentMs;
        long arrivedMs = Long.MAX_VALUE;
    }

    @ParameterizedTest
    @ValueSource(longs = {16_000, 60_000, 250_000, 625_000, 12_500_000})
    void mostOfTheLinkCarriesWhatIsConfirmed(long bytesPerSecond) {
        backlog(300);
        assertThat(run(120, bytesPerSecond, 20)).isGreaterThan(120 * bytesPerSecond * 8 / 10);
    }

    @Test
    void followsALinkThatTurnsSlowAndFastAgain() {
        backlog(300);
        run(10, 12_500_000, 20);
        assertThat(run(120, 250_000, 20)).isGreaterThan(120 * 250_000L * 8 / 10);
        assertThat(run(10, 12_500_000, 20)).isGreaterThan(10 * 12_500_000L * 8 / 10);
    }

    @Test
    void aClusterThatIsSlowToAnswerDoesNotNarrowIt() {
        backlog(300);
        run(10, 125_000_000, 20);
        run(30, 125_000_000, 4_000);
        assertThat(underWay).hasSize(300);
    }

    /** Each batch that ends is followed by another. */
    private void backlog(int batches) {
        for (int i = 0; i < batches; i++) {
            Try next = new Try();
            window.add(BATCH_BYTES, next.answer, () -> {
                next.sentMs = nowMs;
                underWay.add(next);
            });
        }
    }

    /** Returns the bytes that were confirmed. */
    private long run(int seconds, long bytesPerSecond, long answerMs) {
        confirmed = 0;
        for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
            nowMs += TICK_MS;
            long sending = underWay.stream().filter(each -> each.bytesLeft > 0).count();
            for (Try each : List.copyOf(underWay)) {
                if (each.bytesLeft > 0) {
                    each.bytesLeft -= bytesPerSecond * TICK_MS / 1000.0 / sending;
                    each.arrivedMs = each.bytesLeft > 0 ? Long.MAX_VALUE : nowMs;
                }
                if (nowMs - answerMs >= each.arrivedMs) {
                    confirmed += BATCH_BYTES;
                    each.answer.complete(OK);
                } else if (nowMs - each.sentMs > 7_000) {
                    each.answer.completeExceptionally(new IOException("timed out"));
                }
                if (each.answer.isDone()) {
                    underWay.remove(each);
                    backlog(1);
                }
            }
        }
        return confirmed;
    }
}
