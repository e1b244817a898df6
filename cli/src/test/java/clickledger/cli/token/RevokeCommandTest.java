package clickledger.cli.token;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RevokeCommandTest {
    @ParameterizedTest
    @CsvSource({"own, 0", "another, 1"})
    void aRepeatThatIsRefusedShowsOnlyThatItsOwnTokenIsRevoked(String name, int exitCode) throws IOException {
        AtomicBoolean tried = new AtomicBoolean();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> reply(exchange, 200, "{\"name\": \"own\"}"));
        node.createContext("/v1/routes", exchange -> reply(exchange, 404, "{}"));
        node.createContext(
                "/v1/tokens",
                exchange -> reply(exchange, tried.getAndSet(true) ? 401 : 503, "{\"code\": \"unauthorized\"}"));
        node.start();
        try {
            String url = "--url=http://127.0.0.1:" + node.getAddress().getPort();

            assertThat(new CommandLine(new TokenCommand()).execute("revoke", name, url))
                    .isEqualTo(exitCode);
        } finally {
            node.stop(0);
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
