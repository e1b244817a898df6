package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of restores, from the backup of a lone node. */
class RestoreIssuesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String SNAPSHOT = "000001";

    @TempDir
    static Path old;

    @TempDir
    Path folder;

    @BeforeAll
    static void backUp() throws IOException {
        Path directory = old.resolve("cluster");
        LocalCluster.Shape shape = new LocalCluster.Shape(
                1, NOON, Map.of("shards", "1", "ledger.shards", "1", "memory.heap", "512m", "memory.ids", "64m"));
        try (ManualCluster cluster = new ManualCluster(LocalCluster.create(directory, Ports.free(), shape), NOON)) {
            storeAndVoid(cluster, List.of("explained"), 414879);
            clickledger("backup --dir", directory, "--out", backup()).succeeded();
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
                        "restore --nodes 1 --set memory.heap=512m --set memory.ids=64m --snapshot " + SNAPSHOT,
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
}
