package clickledger.deployment;

import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import clickledger.cli.local.LocalCluster;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The example of a click server and the dashboard, each with three real nodes. */
class ShippedFilesTest {
    private static final int CLICKS = 600;
    private static final int CRASHES = 12;

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Api api;
    private Process program;

    @BeforeEach
    void start() throws IOException {
        clickledger("local up --set memory.heap=512m --port", Ports.free(), "--dir", folder.resolve("cluster"))
                .succeeded();
        cluster = LocalCluster.open(folder.resolve("cluster"));
        api = new Api(cluster.urls().getFirst(), cluster.token());
    }

    @AfterEach
    void stop() {
        if (program != null) {
            program.destroyForcibly().onExit().join();
        }
        cluster.kill();
    }

    /** A browser asks again until it is redirected. The last third of the clicks come while the cluster is down. */
    @Test
    void theClickServerBillsEachRedirectOnceAcrossCrashesAndAnOutage() throws IOException, InterruptedException {
        int port = Ports.free();
        Semaphore redirected = new Semaphore(0);
        program = clickServer(port);
        CompletableFuture<?> browser = CompletableFuture.runAsync(
                () -> IntStream.range(0, CLICKS).forEach(impression -> {
                    ManualCluster.eventually()
                            .pollInterval(Duration.ofMillis(10))
                            .ignoreExceptions()
                            .until(() -> statusOf(port, impression) == 302);
                    redirected.release();
                }),
                Thread.ofVirtual()::start);
        browser = browser.whenComplete((_, _) -> redirected.release(CLICKS));
        for (int crash = 1; crash <= CRASHES; crash++) {
            redirected.acquire(CLICKS / CRASHES);
            if (crash == CRASHES * 2 / 3) {
                cluster.kill();
            }
            program.destroyForcibly().waitFor();
            program = clickServer(port);
        }
        browser.join();
        cluster.start(QuickStart.NODE);

        ManualCluster.eventually().ignoreExceptions().until(() -> api.clicksOf(17) >= CLICKS);
        ManualCluster.eventually().until(this::isSpoolEmpty);
        Instant sent = Instant.now();
        ManualCluster.eventually()
                .until(() -> Instant.parse(
                                api.read("/v1/status").get("watermark").asString())
                        .isAfter(sent));
        assertThat(api.clicksOf(17)).isEqualTo(CLICKS);
    }

    @Test
    void eachQueryOfTheDashboardFindsDataInPrometheus() throws IOException {
        int port = Ports.free();
        program = prometheus(port);
        Api prometheus = new Api("http://127.0.0.1:" + port, "none");
        List<JsonNode> queries =
                new JsonMapper().readTree(Path.of("../deploy/dashboard.json")).findValues("expr");

        assertThat(queries).hasSizeGreaterThan(20);
        for (JsonNode query : queries) {
            String filled = query.asString().replace("$job", "clickledger").replace("$__rate_interval", "1m");
            ManualCluster.eventually().ignoreExceptions().untilAsserted(() -> {
                String id = UUID.randomUUID().toString();
                api.post("/v1/clicks", List.of(Api.click(id, 17, 1, Instant.now(), 1)));
                api.post("/v1/verdicts", List.of(Api.verdict("v", id, "void")));
                api.clicksOf(17);
                assertThat(prometheus
                                .read("/api/v1/query?query=" + URLEncoder.encode(filled, UTF_8))
                                .at("/data/result/0/value/1")
                                .asString(""))
                        .as(filled)
                        .matches("-?[\\d.]+(e-?\\d+)?");
            });
        }
    }

    private Process clickServer(int port) throws IOException {
        ProcessBuilder server = new ProcessBuilder(
                "python3", "../docs/examples/click_server.py", Integer.toString(port), folder + "/spool");
        server.environment().put("CLICKLEDGER_URL", String.join(",", cluster.urls()));
        server.environment().put("CLICKLEDGER_TOKEN", cluster.token());
        server.environment().put("no_proxy", "127.0.0.1");
        return logged(server);
    }

    private boolean isSpoolEmpty() throws IOException, InterruptedException {
        String count = "import sqlite3, sys; sys.exit(sqlite3.connect(sys.argv[1]).execute("
                + "'SELECT EXISTS (SELECT 1 FROM waiting) OR EXISTS (SELECT 1 FROM rejected)').fetchone()[0])";
        return logged(new ProcessBuilder("python3", "-c", count, folder + "/spool"))
                        .waitFor()
                == 0;
    }

    private static int statusOf(int port, int impression) throws IOException {
        HttpURLConnection click =
                (HttpURLConnection) URI.create("http://127.0.0.1:" + port + "/click?ad=4211&impression=" + impression)
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        click.setInstanceFollowRedirects(false);
        try {
            return click.getResponseCode();
        } finally {
            click.disconnect();
        }
    }

    private Process prometheus(int port) throws IOException {
        Path config = Files.writeString(
                folder.resolve("prometheus.yml"),
                "scrape_configs: [{job_name: clickledger, scrape_interval: 2s, static_configs: [{targets: %s}]}]"
                        .formatted(cluster.urls().stream()
                                .map(url -> '"' + URI.create(url).getAuthority() + '"')
                                .toList()));
        try {
            return logged(new ProcessBuilder(
                    "prometheus",
                    "--config.file=" + config,
                    "--storage.tsdb.path=" + folder.resolve("series"),
                    "--web.listen-address=127.0.0.1:" + port));
        } catch (IOException _) {
            return abort("prometheus is not installed");
        }
    }

    private Process logged(ProcessBuilder builder) throws IOException {
        return builder.redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }
}
