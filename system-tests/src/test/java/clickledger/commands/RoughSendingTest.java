package clickledger.commands;

import static clickledger.contract.Api.click;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.PackedBody;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Files with overlong rows, and proxies that refuse a request or lose its answer. Each test has ids of its own. */
class RoughSendingTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String CREDITS = "credit_id,advertiser_id,amount_micros,kind,reason\n";

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void overlongIdsKeepNoOtherVoidFromBeingSent() throws IOException {
        List<String> ids =
                IntStream.range(0, 500).mapToObj(row -> "among-urls-" + row).toList();
        cluster.store(
                "/v1/clicks", ids.stream().map(id -> click(id, 1, 1, NOON, 1)).toList());
        String rows =
                ids.stream().map(id -> id + "\n" + id + "x".repeat(4000) + "\n").collect(joining());

        Command sent = Command.run(cluster.local().directory(), "void", file("urls.csv", "click_id\n" + rows));

        // A node that repeats a slow write may call a new void a duplicate.
        assertThat(sent.out()).contains("1,000 rows", "500 bad, 0 unconfirmed").doesNotContain("is not known");
    }

    @Test
    void creditsWhoseAnswerWasLostAreInTheReportedSum() throws IOException {
        AtomicBoolean hasLostOne = new AtomicBoolean();

        Command sent = behindAProxy(
                (bytes, status) -> bytes > 0 && status == 200 && !hasLostOne.getAndSet(true) ? 502 : status,
                "credits send --apply",
                file("ticket.csv", CREDITS + "ticket,3,100000000,goodwill,outage\n"));

        assertThat(sent.succeeded().out()).contains("credited 100.0");
    }

    @Test
    void aRowThatIsTooLongForAProxyIsNamedByItsLine() throws IOException {
        String row = JsonMapper.shared().writeValueAsString(click("x".repeat(1_100_000), 1, 1, NOON, 1));

        Command imported = behindAProxy(
                (bytes, status) -> bytes > 1 << 20 ? 413 : status, "import", file("long.ndjson", row + "\n"));

        assertThat(imported.err()).contains("long.ndjson:1: ");
    }

    @Test
    void aRejectedCurrencyIsNamedByItsColumn() throws IOException {
        String rows = "click_id,advertiser_id,ad_id,event_time,cost_micros,currency_code,currency\n"
                + "coded,1,1,%1$s,5,EUR,\nplain,1,1,%1$s,5,,EUR\n".formatted(NOON);

        Command imported = Command.run(cluster.local().directory(), "import", file("euros.csv", rows));

        assertThat(imported.err())
                .contains("euros.csv:2: currency_code is 'EUR'", "euros.csv:3: currency is 'EUR'")
                .containsOnlyOnce("state it with --currency");
    }

    @Test
    void aBackfillsDuplicatesAreInTheMostThatItMayHaveCost() throws IOException {
        String file =
                file("old.csv", "click_id,advertiser_id,ad_id,event_time,cost_micros\nold,1,1," + NOON + ",7000000\n");
        String[] command = {"backfill", file, "--name=outage", "--apply"};
        Command.run(cluster.local().directory(), command).succeeded();

        assertThat(Command.run(cluster.local().directory(), command).succeeded().out())
                .contains("the new clicks cost 0.000000 USD, or up to 7.000000 if an answer was lost");
    }

    @Test
    void theFirstCopyOfEachClickWinsAndBadRowsComeInOrderHoweverLongTheFile() throws IOException {
        StringBuilder rows = new StringBuilder("click_id,advertiser_id,ad_id,event_time,cost_micros\n");
        // An id's first copy costs 1, and its repeat 1,000 rows below costs far more.
        for (int row = 0; row < 30_000; row++) {
            boolean repeats = row / 1000 % 2 == 1;
            rows.append("long-%d,1,1,%s,%d\n".formatted(repeats ? row - 1000 : row, NOON, repeats ? 1000 : 1))
                    .append(row % 10_000 == 0 ? "unread,1,1,never,1\nrejected,1,1,2020-01-01T00:00:00Z,1\n" : "");
        }

        Command sent = Command.run(
                cluster.local().directory(), "backfill", file("long.csv", rows.toString()), "--name=long", "--apply");

        assertThat(sent.out()).contains("15,000 accepted, 15,000 duplicate, 6 bad", "the new clicks cost 0.015000 USD");
        assertThat(sent.err())
                .containsSubsequence("csv:3: ", "csv:4: ", "csv:10005: ", "csv:10006: ", "csv:20007: ", "csv:20008: ");
    }

    /** For a file of one row. The proxy chooses its status by the request's size in bytes and the node's status. */
    private static Command behindAProxy(IntBinaryOperator statusOf, String words, String file) throws IOException {
        HttpServer proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> relay(exchange, statusOf));
        proxy.start();
        try {
            return clickledger(
                    words,
                    file,
                    "--url=http://127.0.0.1:" + proxy.getAddress().getPort(),
                    "--token-file=" + file("admin.token", cluster.local().token()));
        } finally {
            proxy.stop(0);
        }
    }

    private static void relay(HttpExchange exchange, IntBinaryOperator statusOf) throws IOException {
        try (exchange) {
            byte[] row = exchange.getRequestBody().readAllBytes();
            if (PackedBody.MEDIA_TYPE.equals(exchange.getRequestHeaders().getFirst("Content-Type"))) {
                row = new PackedBody(row, row.length, 1).toString().getBytes(UTF_8);
            }
            Object body = row.length == 0 ? null : JsonMapper.shared().readTree(row);
            Api.Answer answer = cluster.node(1)
                    .send(exchange.getRequestMethod(), exchange.getRequestURI().toString(), body)
                    .join();
            int status = statusOf.applyAsInt(row.length, answer.status());
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write((status == answer.status() ? answer.text() : "<html>").getBytes(UTF_8));
        }
    }

    private static String file(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }
}
