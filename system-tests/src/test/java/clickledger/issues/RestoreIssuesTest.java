package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.contract.ManualCluster;
import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of restores and exports. A lone node was backed up before it grew, and its day was exported. */
class RestoreIssuesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String BEFORE_THE_GROWTH = "000001";

    @TempDir
    static Path old;

    @TempDir
    Path folder;

    @BeforeAll
    static void backUpAroundAGrowth() throws IOException {
        Path directory = old.resolve("cluster");
        LocalCluster.Shape shape = new LocalCluster.Shape(
                1, NOON, Map.of("shards", "1", "ledger.shards", "1", "memory.heap", "512m", "memory.ids", "64m"));
        try (ManualCluster cluster = new ManualCluster(LocalCluster.create(directory, Ports.free(), shape), NOON)) {
            storeAndVoid(cluster, List.of("explained"), 414879);
            clickledger("backup --dir", directory, "--out", backup()).succeeded();
            clickledger("nodes shards 2 --dir", directory).succeeded();
            cluster.setClock(NOON.plusSeconds(3600));
            storeAndVoid(
                    cluster,
                    IntStream.range(0, 50).mapToObj(id -> "other-" + id).toList(),
                    1);
            cluster.setClock(NOON.plus(Duration.ofDays(1)));
            cluster.awaitSeal("2027-01-05");
            clickledger("export --period 2027-01-05 --dir", directory, "--out", old.resolve("export"))
                    .succeeded();
        }
    }

    @Test
    @KnownIssue(failsWith = "the status of a shard that can't start")
    void theStatusNamesTheLostFilesThatKeepAShardFromStarting() throws IOException {
        LocalCluster local = rehearse();
        try (ManualCluster _ = new ManualCluster(local, NOON)) {
            local.kill();
            Path archive = clickFile(local.node(1).dataDir(), "attempts-");
            for (Path file : List.of(archive, clickFile(local.node(1).dataDir(), ".locator"))) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }

            local.start(QuickStart.NODE);

            eventually()
                    .until(() -> Command.run(local.directory(), "status").out().contains("click-0"));
            eventually()
                    .atMost(Duration.ofSeconds(20))
                    .pollInterval(Duration.ofSeconds(2))
                    .untilAsserted(() -> assertThat(
                                    Command.run(local.directory(), "status").out())
                            .as("the status of a shard that can't start")
                            .contains(archive.getFileName().toString()));
        }
    }

    @Test
    @KnownIssue(failsWith = "the causes of the window")
    void theManualsSqlListsAnInheritedVerdictOnce() throws IOException {
        String script = "SET file_search_path = '" + old.resolve("export") + "';" + sqlOf("audit.md") + ";"
                + sqlOf("explain.md").replace("29986439", Long.toString(NOON.getEpochSecond() / 60));
        List<String> causes = new ArrayList<>();

        try (Database database = new Database(new Limits(1, 1 << 28, 1 << 28), folder.resolve("spill"))) {
            database.query(script, row -> causes.add(row.getString("action")));
        }

        assertThat(causes).containsOnly("void").as("the causes of the window").hasSize(1);
    }

    private static void storeAndVoid(ManualCluster cluster, List<String> ids, long ad) {
        cluster.store(
                "/v1/clicks",
                ids.stream().map(id -> click(id, 14879, ad, cluster.now(), 1)).toList());
        cluster.store(
                "/v1/verdicts", ids.stream().map(id -> verdict("v", id, "void")).toList());
    }

    private static Path backup() {
        return old.resolve("backup");
    }

    private LocalCluster rehearse() throws IOException {
        Path directory = folder.resolve("rehearsal");
        clickledger(
                        "restore --nodes 1 --set memory.heap=512m --set memory.ids=64m --snapshot " + BEFORE_THE_GROWTH,
                        "--port",
                        Ports.free(),
                        "--from",
                        backup(),
                        "--dir",
                        directory)
                .succeeded();
        return LocalCluster.open(directory);
    }

    private static Path clickFile(Path data, String partOfName) throws IOException {
        try (Stream<Path> files = Files.list(data.resolve("click-0/files"))) {
            return files.filter(file -> file.getFileName().toString().contains(partOfName))
                    .findAny()
                    .orElseThrow();
        }
    }

    private static String sqlOf(String page) throws IOException {
        return Files.readString(Path.of("../docs", page)).replaceAll("(?s).*```sql(.*?)```.*", "$1");
    }
}
