package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
    private final RetryAfter retryAfter = new RetryAfter(0);

    @Test
    void fewRefusalsEachWaitOneSecond() {
        assertThat(IntStream.range(0, 60_000).map(retryAfter::secondsForRefusalAt))
                .containsOnly(1);
    }

    @ParameterizedTest
    @CsvSource({"900, 900", "3000, 1300", "15000, 3300"})
    void aBacklogComesBackTheLessOftenTheGreaterItIs(int batches, int mostPerSecond) {
        Queue<Long> dueMs = new PriorityQueue<>();
        IntStream.range(0, batches).forEach(batch -> dueMs.add(1000L * batch / batches));
        int refusals = 0;
        for (long nowMs = dueMs.remove(); nowMs < 60_000; nowMs = dueMs.remove()) {
            dueMs.add(nowMs + 1000L * retryAfter.secondsForRefusalAt(nowMs));
            refusals += nowMs >= 10_000 ? 1 : 0;
        }

        assertThat(refusals / 50).isBetween(800, mostPerSecond);
    }

    @Test
    void theWaitsAreBoundedInAFloodAndShortAgainAfterIt() {
        assertThat(IntStream.range(0, 100_000)
                        .map(refusal -> retryAfter.secondsForRefusalAt(refusal / 10))
                        .distinct())
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7, 8, 9);

        assertThat(IntStream.range(0, 100).map(_ -> retryAfter.secondsForRefusalAt(13_000)))
                .containsOnly(1);
    }
}
