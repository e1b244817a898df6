package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** Only a node can say that an id is unknown. */
class NamedClickTest {
    private static final Verdict ROW = new Verdict("list", "a", Verdict.Action.RETRACT, null, null, null, null);

    @Test
    void aProxysNotFoundIsNoAnswer() {
        assertThatThrownBy(() -> clickAfter404("<html>Not Found")).isInstanceOf(ApiException.class);
    }

    @Test
    void anUnknownIdHasNoClick() throws IOException {
        assertThat(clickAfter404("{\"code\":\"not_found\"}")).isNull();
    }

    private static NamedClick clickAfter404(String body) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(404, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + server.getAddress().getPort())
                .open()) {
            return NamedClick.find(client, ROW);
        } finally {
            server.stop(0);
        }
    }
}
