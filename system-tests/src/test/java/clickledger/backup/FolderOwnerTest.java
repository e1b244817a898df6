package clickledger.backup;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder of clicks belongs to one user, and a data folder to one process of one node of one cluster. */
class FolderOwnerTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Map<String, String> SETTINGS = Map.of("memory.heap", "256m", "shards", "1");

    @TempDir
    static Path folder;

    private static ManualCluster cluster;
    private static Path backups;

    @BeforeAll
    static void sealADayAndBackUpIntoAFolderThatExists() throws IOException {
        cluster = new ManualCluster(create(folder.resolve("cluster")), NOON);
        cluster.store("/v1/clicks", List.of(click("c1", 1, 1, NOON, 5)));
        cluster.setClock(NOON.plus(Duration.ofDays(1)));
        cluster.awaitSeal("2027-01-05");
        backups = Files.createDirectory(folder.resolve("backups"));
        backUp();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void rawClicksLieInFoldersThatOnlyTheirOwnerCanEnter() throws IOException {
        Path export = Files.createDirectory(folder.resolve("export"));
        clickledger("export --period 2027-01-05 --dir", cluster.local().directory(), "--out", export)
                .succeeded();

        assertClicksArePrivate(cluster.local().node(1).dataDir().resolve("click-0/files"));
        assertClicksArePrivate(backups.resolve("click-0"));
        assertClicksArePrivate(export.resolve("click-0"));
    }

    @Test
    void aBackupClosesTheFoldersThatAnEarlierReleaseLeftOpen() throws IOException {
        Files.setPosixFilePermissions(backups.resolve("click-0"), PosixFilePermissions.fromString("rwxr-xr-x"));

        backUp();

        assertClicksArePrivate(backups.resolve("click-0"));
    }

    @Test
    void aSecondProcessIsKeptOffAServingNodesData(@TempDir Path other) throws IOException {
        LocalNode serving = cluster.local().node(1);
        LocalNode twin = new LocalNode(1, other);
        Files.createDirectories(twin.configDir());
        for (String name : List.of("cluster.def", "node.properties")) {
            Files.copy(serving.configDir().resolve(name), twin.configDir().resolve(name));
        }
        int port = Ports.free();
        set(twin, "http.listen=127.0.0.1:" + port, "peer.listen=127.0.0.1:" + (port + 1));
        set(twin, "data.dir=" + serving.dataDir());

        assertRefused(twin, "another process uses the data folder");
    }

    @Test
    void aFolderThatWasRestoredForAnotherClusterIsRefusedUntilItIsRestoredAgain(@TempDir Path out) throws IOException {
        LocalNode first = restore(out.resolve("first")).node(1);
        LocalCluster second = restore(out.resolve("second"));
        set(second.node(1), "data.dir=" + first.dataDir());

        assertRefused(second.node(1), "run restore for this node");

        clickledger("restore --from", backups, "--config", second.node(1).configDir())
                .succeeded();
        try (ManualCluster restored = new ManualCluster(second, cluster.now())) {
            assertThat(restored.awaitSeal("2027-01-05").required("clicks").asInt())
                    .isOne();
        }
        eventually().until(() -> second.node(1).process().isEmpty());
        assertThat(clickledger(
                                "restore --from",
                                backups,
                                "--config",
                                second.node(1).configDir())
                        .err())
                .contains("too late to restore it");
    }

    private static LocalCluster create(Path directory) throws IOException {
        return LocalCluster.create(directory, Ports.free(), new LocalCluster.Shape(1, NOON, SETTINGS));
    }

    private static LocalCluster restore(Path directory) throws IOException {
        clickledger(
                        "restore --nodes 1 --set memory.heap=256m --from",
                        backups,
                        "--dir",
                        directory,
                        "--port",
                        Ports.free())
                .succeeded();
        return LocalCluster.open(directory);
    }

    private static void backUp() {
        clickledger("backup --dir", cluster.local().directory(), "--out", backups)
                .succeeded();
    }

    private static void set(LocalNode node, String... lines) throws IOException {
        Files.write(node.configDir().resolve("node.properties"), List.of(lines), StandardOpenOption.APPEND);
    }

    private static void assertRefused(LocalNode node, String why) throws IOException {
        node.start(QuickStart.NODE);
        try {
            eventually()
                    .until(() -> node.process().isEmpty()
                            || Files.readString(node.logFile()).contains("has started"));
            assertThat(node.logFile()).content().contains(why);
        } finally {
            node.kill();
        }
    }

    private static void assertClicksArePrivate(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files.map(Path::toString)).anyMatch(name -> name.contains("attempts-"));
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }
}
