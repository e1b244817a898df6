package clickledger.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProductionGuardTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            load                | 200 | {"cluster_id": "c", "for_tests": false} | is for production
            load --clicks-only  | 200 | {"cluster_id": "c", "for_tests": false} | is for production
            bench --warm-up 0s  | 200 | {"cluster_id": "c", "for_tests": false} | is for production
            bench --clicks-only | 200 | {"cluster_id": "c"}                     | is for production
            load --clicks-only  | 403 | {"detail": "not for you"}               | not for you
            load --clicks-only  | 200 | {"cluster_id": "c", "for_tests": true}  |
            load --clicks-only  | 404 | no such page                            |
            """)
    void sendsClicksOnlyWhereTheyAreNotRealBills(String command, int code, String status, String refusal)
            throws IOException {
        AtomicInteger writes = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/status", exchange -> reply(exchange, code, status));
        server.createContext("/v1/clicks", exchange -> {
            writes.incrementAndGet();
            long items = new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                    .lines()
                    .count();
            reply(exchange, 200, "{\"accepted\": " + items + ", \"results\": []}");
        });
        server.start();
        StringWriter said = new StringWriter();
        try {
            String options = " --duration 1s --rate 200 --scale 0.001 --url http://127.0.0.1:";
            int exitCode = Main.commandLine()
                    .setOut(new PrintWriter(said))
                    .setErr(new PrintWriter(said))
                    .execute((command + options + server.getAddress().getPort()).split(" "));
            assertThat(exitCode).as(said.toString()).isEqualTo(refusal == null ? 0 : 1);
        } finally {
            server.stop(0);
        }
        assertThat(writes.get() > 0).isEqualTo(refusal == null);
        assertThat(said.toString()).contains(refusal == null ? "attempts" : refusal);
    }

    private static void reply(HttpExchange exchange, int code, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(code, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.close();
    }
}
