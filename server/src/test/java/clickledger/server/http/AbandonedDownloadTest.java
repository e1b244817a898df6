package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class AbandonedDownloadTest {
    /** Each takes 10 ms or more, which leaves the node ten seconds to notice. */
    private static final int PAGES = 1000;

    /** {@code journal.csv} writes nothing until it has read its last page. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDownloadOfEmptyPagesStopsWhenItsClientHasGone(boolean resets) throws IOException, InterruptedException {
        CountDownLatch unread = new CountDownLatch(PAGES);
        Executor slowly = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);
        Route silent = Route.get("/v1/silent", "Pages that are only added up")
                .to(
                        "text/plain",
                        _ -> new Download()
                                .add(
                                        _ -> CompletableFuture.runAsync(unread::countDown, slowly)
                                                .thenApply(_ -> unread.getCount()),
                                        left -> left > 0 ? "on" : null,
                                        _ -> new byte[0])
                                .reply("text/plain"));
        try (FakeCluster cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(silent))) {
            Socket socket = new Socket(
                    InetAddress.getLoopbackAddress(), cluster.api().address().getPort());
            try (RawConnection connection = new RawConnection(socket)) {
                socket.setSoLinger(resets, 0);
                connection.send("GET /v1/silent HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + FakeCluster.ADMIN
                        + "\r\n\r\n");
                assertThat(connection.readHead().status()).isEqualTo(200);
            }

            long left;
            do {
                left = unread.getCount();
            } while (!unread.await(10, TimeUnit.SECONDS) && unread.getCount() < left);

            assertThat(unread.getCount()).as("all pages were read for nobody").isPositive();
        }
    }
}
