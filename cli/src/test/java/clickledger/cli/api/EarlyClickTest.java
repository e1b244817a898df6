package clickledger.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.core.clicks.requests.Stored;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** The client knows a click that waits for the cluster time by a node's words. This module sees both. */
class EarlyClickTest {
    @ParameterizedTest
    @CsvSource({"true, ACCEPTED", "false, RETRY"})
    void itIsHandedBackOnlyToASenderThatDoesNotWait(boolean waits, Outcome.Status status) throws IOException {
        var early = Map.of("index", 0, "status", "retry", "code", "unavailable", "detail", Stored.WHY_EARLY);
        AtomicInteger tries = new AtomicInteger();
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/clicks", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        boolean lags = tries.getAndIncrement() == 0;
                        exchange.sendResponseHeaders(lags ? 503 : 200, 0);
                        var answer = Map.of("accepted", lags ? 0 : 1, "results", lags ? List.of(early) : List.of());
                        exchange.getResponseBody().write(JsonMapper.shared().writeValueAsBytes(answer));
                    }
                });
        node.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + node.getAddress().getPort())
                .waitForClusterTime(waits)
                .open()) {
            assertThat(client.submit(new Click("c", 1, 1, Instant.EPOCH, 1, null))
                            .join()
                            .status())
                    .isEqualTo(status);
        } finally {
            node.stop(0);
        }
    }
}
