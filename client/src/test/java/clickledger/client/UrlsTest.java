package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.StubNode.Answer;
import clickledger.client.StubNode.Received;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a URL leads to a node. The names are those of {@code src/test/resources/hosts}. */
@Timeout(60)
class UrlsTest {
    private static final Click CLICK = new Click("a", 17, 4211, Instant.parse("2027-01-05T12:00:00Z"), 1, null);

    @ParameterizedTest
    @CsvSource({"'',/v1", "/,/v1", "/billing,/billing/v1", "/ad%20billing/eu/,/ad%20billing/eu/v1"})
    void keepsThePathOfABaseUrl(String path, String sent) throws IOException {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url() + path).open()) {
            client.submit(CLICK).join();
            client.get("/v1/periods?limit=1");
            assertThat(node.received)
                    .map(Received::target)
                    .containsExactly(sent + "/clicks", sent + "/periods?limit=1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"billing_node_1", "node.1", "two-addresses"})
    void reachesANodeByName(String name) throws IOException {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = to(name, node).open()) {
            assertThat(client.get("/v1/status").isObject()).isTrue();
        }
    }

    @Test
    void leavesAnAddressWhoseNodeCannotServe() throws IOException {
        try (StubNode second = StubNode.answering(ALL_ACCEPTED);
                StubNode first =
                        new StubNode(new InetSocketAddress("127.0.0.2", second.port()), _ -> new Answer(503, "{}"));
                ClickLedgerClient client = to("two-addresses", second).open()) {
            assertThat(client.submit(CLICK).join().confirmed()).isTrue();
            assertThat(client.submit(CLICK).join().confirmed()).isTrue();
            assertThat(first.received).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST"})
    void leavesAnAddressWhoseNodeIsSilent(String method) throws IOException {
        try (StubNode second = StubNode.answering(ALL_ACCEPTED);
                var _ = new ServerSocket(second.port(), 100, InetAddress.getByName("127.0.0.2"));
                ClickLedgerClient client = to("two-addresses", second).open()) {
            assertThat(client.request(method, "/v1/tokens", null).status()).isEqualTo(200);
            assertThat(second.received).hasSize(1);
        }
    }

    @Test
    void leavesAnAddressThatFallsSilentDuringARead() throws IOException {
        CompletableFuture<Answer> paused = new CompletableFuture<>();
        try (StubNode second = StubNode.answering(ALL_ACCEPTED);
                StubNode first = new StubNode(new InetSocketAddress("127.0.0.2", second.port()), _ -> paused.join());
                ClickLedgerClient client = to("two-addresses", second).open()) {
            var read = client.getAsync("/v1/status");
            while (first.received.isEmpty() && !read.isDone()) {
                Thread.onSpinWait();
            }
            first.health = paused::join;
            assertThat(read.join().isObject()).isTrue();
        } finally {
            paused.complete(ALL_ACCEPTED);
        }
    }

    @Test
    void namesAHostThatHasNoAddress() {
        try (ClickLedgerClient client =
                ClickLedgerClient.to("http://unlisted:7400").open()) {
            assertThatThrownBy(() -> client.get("/v1/status"))
                    .hasMessageStartingWith("cannot connect to http://unlisted:7400: ");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:7400, not an http",
        "http://localhost:99999, no valid host and port",
        "http://localhost:x, no valid host and port",
        "http://me:secret@localhost, a user",
        "http://localhost/?cluster=a, a query"
    })
    void refusesAUrlThatItWouldOnlyPartlyFollow(String url, String problem) {
        assertThatThrownBy(() -> ClickLedgerClient.to(url))
                .hasMessageContaining(problem)
                .hasMessageNotContaining("secret");
    }

    private static ClientOptions to(String name, StubNode node) {
        return ClickLedgerClient.to("http://" + name + ":" + node.port());
    }
}
