package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the billing commands ask for, and what they take for an answer. */
class DownloadsTest {
    private final List<String> queries = new CopyOnWriteArrayList<>();
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "counts 17 --csv --from 0 --to 0",
                "counts 17",
                "invoice export 2027-01-05",
                "invoice export 2027-01-05 --format ndjson",
                "invoice print 2027-01-05 17",
                "invoice list 17",
                "clicks 17 1 --from 0 --to 0"
            })
    void aProxysPageIsNoResult(String command) {
        serve("/", "text/html", "<html><title>Sign in</title>");
        assertThat(run(command)).isOne();
        assertThat(out).hasToString("");
        assertThat(err.toString()).contains("any proxy on the way").hasLineCount(1);
    }

    @Test
    void anAmountHasTheClustersDecimalsAndNotThisJavas() {
        serve("/v1/status", "application/json", """
                {"billing": {"currency_digits": 3}}""");
        serve("/v1/advertisers/17/invoices", "application/json", """
                {"invoices": [{"currency": "USD", "clicks": 1, "voided": 0, "cost_micros": 2501000, "amount_due": 2501}]}""");

        assertThat(run("invoice list 17")).as(err.toString()).isZero();
        assertThat(out.toString()).contains("due 2.501 USD");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UTC          | --step day                           | 2027-01-04T00:00:00Z | 2027-01-05T13:00:00Z
            Asia/Tokyo   | --step day                           | 2027-01-03T15:00:00Z | 2027-01-05T13:00:00Z
            UTC          | --step hour                          | 2027-01-04T13:00:00Z | 2027-01-05T13:00:00Z
            Asia/Kolkata | --step hour                          | 2027-01-04T12:30:00Z | 2027-01-05T12:30:00Z
            UTC          | --step day --to 2026-12-24T18:00:00Z | 2026-12-23T00:00:00Z | 2026-12-24T18:00:00Z
            """)
    void countsBeginWithAWholeStepOfTheBillingZone(String zone, String options, String from, String to) {
        serve("/v1/status", "application/json", """
                {"now": "2027-01-05T12:10:00Z", "billing": {"zone": "%s"}}""".formatted(zone));
        serve("/v1/advertisers/17/counts.csv", "text/csv; charset=utf-8", "start\r\n");
        assertThat(run("counts 17 --csv " + options)).as(err.toString()).isZero();
        assertThat(queries.getLast()).endsWith("from=" + from + "&to=" + to);
    }

    private void serve(String path, String contentType, String body) {
        server.createContext(path, exchange -> {
            queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
            exchange.getResponseHeaders().add("Content-Type", contentType);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        });
    }

    private int run(String command) {
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute((command + " --url http://127.0.0.1:"
                                + server.getAddress().getPort())
                        .split(" "));
    }
}
