package clickledger.cli.members;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NodeProgressTest {
    private static final int HANG_UP = 0;

    private final AtomicInteger status = new AtomicInteger();

    @Test
    void waitsOutAnOutageButNotARefusal() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                int now = status.get();
                if (now != HANG_UP) {
                    exchange.sendResponseHeaders(now, 0);
                    exchange.getResponseBody().write("{\"settled\": true}".getBytes(UTF_8));
                }
            }
        });
        node.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + node.getAddress().getPort())
                .token("t")
                .readTimeout(Duration.ofSeconds(2))
                .open()) {
            for (int outage : new int[] {HANG_UP, 503}) {
                status.set(outage);
                assertThat(NodeProgress.read(client, _ -> status.set(200)).has("settled"))
                        .isTrue();
            }
            status.set(403);
            assertThatThrownBy(() -> NodeProgress.read(client, _ -> {})).isInstanceOf(ApiException.class);
        } finally {
            node.stop(0);
        }
    }
}
