package clickledger.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import clickledger.support.Command;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status command, the metrics, the alert rules and their runbooks, held against each other. */
class OnCallTest {
    private static final Path RULES = Path.of("../deploy/alerts.yml");
    private static final Path RULE_TESTS = Path.of("src/test/resources/alerts-test.yml");

    @TempDir
    Path directory;

    @Test
    void theStatusFollowsAnOutageAndEveryAlertsMetricExists() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of())) {
            Command healthy = Command.run(directory, "status", "--wait");
            assertThat(healthy.exitCode()).as(healthy.err()).isZero();
            assertThat(healthy.out())
                    .contains(
                            "accepting   yes",
                            "replicated  yes",
                            "fresh       yes",
                            "sealing     yes",
                            "survives    the loss of any 1 of 3");

            cluster.store("/v1/clicks", List.of(Api.click("c", 1, 1, cluster.now(), 1)));
            // A manual clock has no clock to compare.
            List<String> needed = found("(clickledger_(?!clock_)\\w+)", Files.readString(RULES));
            ManualCluster.eventually()
                    .untilAsserted(() -> assertThat(metricNames(cluster)).containsAll(needed));

            cluster.local().node(3).kill();
            ManualCluster.eventually()
                    .untilAsserted(() -> assertThat(Command.run(directory, "status"))
                            .satisfies(status -> assertThat(status.out())
                                    .contains(
                                            "accepting   yes",
                                            "only 2 of 3",
                                            "survives    NO further loss now; once all"))
                            .extracting(Command::exitCode, Command::err)
                            .containsExactly(1, "clickledger: not replicated: node 3 is down"));

            Command watched = Command.run(directory, "status", "--watch", "--wait=5s");
            assertThat(watched.exitCode()).isOne();
            assertThat(found("(?m)^(UNHEALTHY) at", watched.out())).hasSizeGreaterThan(1);
            // The first report has no rates. Later ones do, and nothing is being sent.
            assertThat(found("(?m)^click-0 +\\S+ +\\S+ +(\\S+)", watched.out()))
                    .startsWith("-")
                    .isSubsetOf("-", "0");

            cluster.local().node(1).kill();
            ManualCluster.eventually()
                    .untilAsserted(() -> assertThat(Command.run(directory, "status", "--json", "--wait=1s")
                                    .out())
                            .contains("\"healthy\":false", "click-0 has no leader; it lacks nodes 1, 3"));

            cluster.local().node(2).kill();
            assertThat(Command.run(directory, "status").err()).startsWith("clickledger: no node answers");

            CompletableFuture<Command> watching =
                    CompletableFuture.supplyAsync(() -> Command.run(directory, "status", "--watch", "--wait=3m"));
            cluster.local().start(QuickStart.NODE);
            assertThat(watching.join().succeeded().out().lines().filter(line -> line.contains("sees it")))
                    .last()
                    .asString()
                    .startsWith("healthy");
        }
    }

    @Test
    void everyAlertHasARunbookAndATest() throws IOException {
        String rules = Files.readString(RULES);
        List<String> alerts = found("- alert: (\\w+)", rules);

        assertThat(found("(?m)^### (\\w+)$", Files.readString(Path.of("../docs/runbooks.md"))))
                .isEqualTo(alerts);
        assertThat(found("runbooks.md#(\\w+)", rules))
                .isEqualTo(alerts.stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .toList());
        assertThat(found("alertname=\"(\\w+)\"", Files.readString(RULE_TESTS))).containsAll(alerts);
    }

    @Test
    void prometheusFiresEachAlertOnItsFaultAndNoneWhenAllIsWell() throws IOException, InterruptedException {
        assertPromtoolPasses(RULE_TESTS);
    }

    @Test
    void anotherClustersFreshSnapshotDoesNotSilenceBackupBehind() throws IOException, InterruptedException {
        assertPromtoolPasses(RULE_TESTS.resolveSibling("alerts-of-two-clusters-test.yml"));
    }

    private static void assertPromtoolPasses(Path tests) throws IOException, InterruptedException {
        Process promtool;
        try {
            promtool = new ProcessBuilder("promtool", "test", "rules", tests.toString())
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException _) {
            promtool = abort("promtool is not installed; it comes with the Debian package prometheus");
        }
        String said = new String(promtool.getInputStream().readAllBytes(), UTF_8);
        assertThat(promtool.waitFor()).as(said).isZero();
    }

    private static List<String> metricNames(ManualCluster cluster) {
        return Stream.of(1, 2, 3)
                .flatMap(id ->
                        found("(?m)^(\\w+)", cluster.node(id).get("/metrics").text()).stream())
                .toList();
    }

    private static List<String> found(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
