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
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a node can say that an id is unknown. */
class FormerVoidsTest {
    private static final Verdict ROW =
            new Verdict("list", "a", Verdict.Action.RETRACT_IF_FOUND, null, null, null, null);

    @Test
    void aProxysNotFoundIsNoAnswer() {
        assertThatThrownBy(() -> standingAfter404("<html>Not Found")).isInstanceOf(ApiException.class);
    }

    @Test
    void anUnknownIdHasNoVoids() throws IOException {
        assertThat(standingAfter404("{\"code\":\"not_found\"}").own()).isEmpty();
    }

    private static FormerVoids.Standing standingAfter404(String body) throws IOException {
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
            return new FormerVoids(client, VerdictIds.named("list"), UndoneFiles.of(List.of(Path.of("list")))).of(ROW);
        } finally {
            server.stop(0);
        }
    }
}
