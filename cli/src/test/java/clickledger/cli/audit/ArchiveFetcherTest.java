package clickledger.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.Tolerance;
import clickledger.recount.Hashing;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ArchiveFetcherTest {
    @Test
    void itAsksTheLastOfTheMostReplicas() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(exchange.getRequestURI().getQuery().getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        byte[] sound = ("copy=" + (Tolerance.MAX_REPLICAS - 1)).getBytes(UTF_8);
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + server.getAddress().getPort())
                .open()) {
            assertThat(new ArchiveFetcher(client)
                            .download(new ArchiveFetcher.Listed("click-0", "file", Hashing.of(sound))))
                    .isEqualTo(sound);
        } finally {
            server.stop(0);
        }
    }
}
