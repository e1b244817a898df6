package clickledger.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.ClickLedgerClient;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TargetTest {
    @Test
    void outlastsStatusesThatHaveNoTime() throws IOException {
        AtomicInteger reads = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/status", exchange -> {
            String now = reads.incrementAndGet() <= 3 ? "null" : "\"1970-01-01T00:00:07Z\"";
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write(("{\"now\": " + now + ", \"watermark\": \"1970-01-01T00:00:05Z\"}").getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + server.getAddress().getPort())
                .open()) {
            Target target = new Target(client);

            assertThat(target.watermarkLagMs()).isEmpty();
            assertThat(target.nowMs()).isEqualTo(7000);
            assertThat(target.watermarkLagMs()).hasValue(2000);
        } finally {
            server.stop(0);
        }
    }
}
