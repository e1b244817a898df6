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
import clickledger.recount.Scratch;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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

/** Open bugs of restores and exports. A lone node was backed up before and after it grew, and its day was exported. */
class RestoreIssuesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String BEFORE_THE_GROWTH = "000001";
    private static final String AFTER_THE_GROWTH = "000002";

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
            clickledger("backup --dir", directory, "--out", backup()).succeeded();
            cluster.setClock(NOON.plus(Duration.ofDays(1)));
            cluster.awaitSeal("2027-01-05");
            clickledger("export --period 2027-01-05 --dir", directory, "--out", old.resolve("export"))
                    .succeeded();
        }
    }

    @Test
    @KnownIssue(failsWith = "the checkpoint of a shard that the snapshot lacks")
    void aSecondRestoreRemovesTheFirstOnesLaterShards() throws IOException {
        Path checkpoint = restore(init(AFTER_THE_GROWTH)).resolve("click-1/checkpoint");
        assertThat(checkpoint).exists();

        restore(init(BEFORE_THE_GROWTH));

        assertThat(checkpoint)
                .as("the checkpoint of a shard that the snapshot lacks")
                .doesNotExist();
    }

    @Test
    @KnownIssue(failsWith = "when the sound file was written")
    void aSecondRestoreKeepsTheSoundFilesOfOneThatWasStopped() throws IOException {
        Path config = init(BEFORE_THE_GROWTH);
        Path data = restore(config);
        Files.delete(data.resolve("click-0/checkpoint"));
        Path sound = Files.setLastModifiedTime(clickFile(data, "attempts-"), FileTime.fromMillis(0));

        restore(config);

        assertThat(Files.getLastModifiedTime(sound).toMillis())
                .as("when the sound file was written")
                .isZero();
    }

    @Test
    @KnownIssue(failsWith = "holds a cluster already")
    void aRehearsalWithOffloadedDaysCanBeRepeated() throws IOException {
        rehearse();
        // A restore writes a file of this name if its snapshot has offloaded days.
        Files.createFile(rehearse().node(1).dataDir().resolve("offloaded"));

        assertThat(rehearse().nodes()).hasSize(1);
    }

    @Test
    @KnownIssue(failsWith = "the exit code of found")
    void aRestoreThatNeverEndedIsNotFounded() throws IOException {
        LocalCluster local = rehearse();
        Scratch.delete(local.node(1).dataDir().resolve("control-0"));
        try {
            local.start(QuickStart.NODE);

            assertThat(Command.run(local.directory(), "found", "--wait=3m").exitCode())
                    .as("the exit code of found")
                    .isNotZero();
        } finally {
            local.kill();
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

    /** Gives the configuration of a node that is never started. All share one data folder. */
    private Path init(String snapshot) {
        Path out = folder.resolve(snapshot);
        clickledger(
                        "init --node 127.0.0.1 --snapshot " + snapshot + " --from-backup",
                        backup(),
                        "--out",
                        out,
                        "--set=data.dir=" + folder.resolve("data"))
                .succeeded();
        return out.resolve("node-1");
    }

    private Path restore(Path config) {
        clickledger("restore --from", backup(), "--config", config).succeeded();
        return folder.resolve("data");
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
