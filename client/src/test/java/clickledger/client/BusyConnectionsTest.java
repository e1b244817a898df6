package clickledger.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.StubNode.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class BusyConnectionsTest {
    private static final Answer EMPTY = new Answer(200, "{}");
    private static final int READS = 40;

    @Test
    void withoutRoutesANodeWhoseConnectionsAreAllTakenIsPassedOver() throws Exception {
        CompletableFuture<Answer> heldBack = new CompletableFuture<>();
        try (StubNode slow = new StubNode(_ -> heldBack.join());
                StubNode quick = StubNode.answering(EMPTY);
                ClickLedgerClient client = ClickLedgerClient.to(slow.url(), quick.url())
                        .routing(false)
                        .ioThreads(1)
                        .connections(0, 2)
                        .stallTimeout(Duration.ofMinutes(5))
                        .readTimeout(Duration.ofMinutes(5))
                        .open()) {
            CountDownLatch most = new CountDownLatch(READS * 3 / 4);
            for (int read = 0; read < READS; read++) {
                client.getAsync("/v1/status")
                        .thenRun(most::countDown)
                        .copy()
                        .completeOnTimeout(null, 100, MILLISECONDS)
                        .join();
            }
            boolean mostWereAnswered = most.await(30, SECONDS);
            int taken = slow.received.size();
            heldBack.complete(EMPTY);

            assertThat(mostWereAnswered).isTrue();
            assertThat(taken).as("reads that reached the slow node").isLessThanOrEqualTo(1);
        }
    }
}
