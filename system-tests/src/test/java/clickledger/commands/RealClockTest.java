package clickledger.commands;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.manual.Example;
import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The generator, and the senders in the documentation, on one shared cluster. Each test has its own advertisers. */
class RealClockTest {
    private static final String SMALL = " --json --scale 0.0002 --rate 1000 --duration 3s";

    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        clickledger("local up --port", Ports.free(), "--dir", directory).succeeded();
        cluster = LocalCluster.open(directory);
    }

    @AfterAll
    static void stop() {
        cluster.kill();
    }

    @Test
    void aReplayIsAllDuplicatesAndChangesNothing() {
        String options = "--seed 2 --ids long --times rfc3339 --voided 0.2 --huge-advertiser 0.3 --idle-shard 1";
        JsonNode first = load(options + " --reads 20").succeeded().lastLineAsJson();
        JsonNode again = load(options + " --start " + first.get("start").asString())
                .succeeded()
                .lastLineAsJson();

        assertThat(first.at("/check/counted/voided").asLong()).isPositive();
        assertThat(first.at("/phases/0/freshness/count").asLong()).isPositive();
        assertThat(first.at("/phases/0/reads/count").asLong()).isPositive();
        assertThat(again.at("/confirmed/duplicates").asLong()).isEqualTo(3000);
        assertThat(again.at("/check/counted")).isEqualTo(first.at("/check/counted"));
    }

    @Test
    void partsTogetherSendTheWholeStream() {
        String options = "--seed 3 --parts 2 --start " + Instant.now().truncatedTo(ChronoUnit.SECONDS);
        CompletableFuture<Command> second = CompletableFuture.supplyAsync(() -> load(options + " --part 2"));
        JsonNode first = load(options + " --part 1").succeeded().lastLineAsJson();

        assertThat(List.of(first, second.join().succeeded().lastLineAsJson()))
                .allMatch(part -> part.at("/confirmed/attempts").asLong() == 1500);
        assertThat(first.at("/check/counted/clicks").asLong()).isGreaterThan(2800);
    }

    @Test
    void oneClickTooManyFailsTheRunEvenIfItIsFree() throws IOException {
        try (ClickLedgerClient client =
                ClusterOptions.of(cluster.directory()).client().open()) {
            client.submit(new Click("stray", 3_000_070, 70, Instant.now(), 0, null));
        }
        Command run = load("--seed 4");

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.err()).contains("the totals are not exact: advertiser 3000070");
    }

    @Test
    void benchMeasuresTheProcessesThatItIsGiven() {
        long pid = cluster.node(1).process().orElseThrow().pid();
        JsonNode result = clickledger(
                        "bench --seed 5 --warm-up 1s --pids " + pid + SMALL,
                        "--dir",
                        cluster.directory(),
                        "--data",
                        cluster.node(1).dataDir())
                .succeeded()
                .lastLineAsJson();

        assertThat(result.get("exact").asBoolean()).isTrue();
        assertThat(result.at("/server_cores/0").asDouble()).isPositive();
        assertThat(result.get("disk_bytes_per_click").asDouble()).isPositive();
    }

    @Test
    void theViralScenarioReportsEachLedgerShard() {
        Command run = clickledger(
                        "bench --seed 6 --scenario viral-ad --warm-up 0s --scale 0.0002 --rate 1000 --duration 16s --dir",
                        cluster.directory())
                .succeeded();

        assertThat(run.out())
                .contains("shards, hot: the busiest ledger shard did")
                .containsPattern("ledger-2 +\\d+ KB/s of deltas +lag up to +[\\d,]+ ms +checkpoints up to");
    }

    @Test
    void theDocumentedCurlCommandIsAccepted(@TempDir Path directory) throws Exception {
        assertThat(runExample(Example.CURL, directory)).containsPattern("\"accepted\": ?1");
    }

    @Test
    void theDocumentedPythonSenderIsAccepted(@TempDir Path directory) throws Exception {
        assertThat(runExample(Example.PYTHON, directory)).contains("rejected: []");
    }

    @Test
    void theDocumentedJavaSenderIsAccepted(@TempDir Path directory) throws Exception {
        assertThat(runExample(Example.JAVA, directory)).contains("confirmed: true");
    }

    private static Command load(String options) {
        return clickledger("load " + options + SMALL, "--dir", cluster.directory());
    }

    private static String runExample(Example example, Path directory) throws Exception {
        return example.run(directory, cluster.urls().getFirst(), cluster.token())
                .succeeded()
                .out();
    }
}
