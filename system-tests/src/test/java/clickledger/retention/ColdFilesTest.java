package clickledger.retention;

import static clickledger.support.Command.clickledger;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.cluster.config.NodeConfig;
import clickledger.faults.rig.Disks;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes whose first day has moved to the cold directory, while a later day has not. */
class ColdFilesTest {
    private static final String DAY = "2027-01-05";
    private static final Instant NOON = Instant.parse(DAY + "T12:00:00Z");
    private static final Instant LATER = NOON.plus(Duration.ofDays(5));
    private static final int CLICKS = 200;

    @TempDir
    static Path folder;

    private static EmbeddedCluster cluster;
    private static ClickLedgerClient client;

    @BeforeAll
    static void ageOneDay() throws IOException {
        Map<String, String> settings = Map.of(
                "shards",
                "1",
                "retention.hot",
                "3d",
                "cold.dir",
                folder.resolve("cold").toString());
        cluster = new EmbeddedCluster(folder.resolve("cluster"), NOON, settings, Node.Environment.REAL);
        client = cluster.client();
        for (int i = 0; i < CLICKS; i++) {
            client.submit(new Click("c" + i, 1, 1 + i % 5, NOON, 1000, null));
        }
        cluster.setClock(LATER);
        eventually(() -> assertThat(dayFile(cluster.config(1))).exists());
        client.submit(new Click("recent", 2, 1, LATER, 1000, null));
        cluster.setClock(LATER.plus(Duration.ofDays(1)));
        cluster.configs()
                .forEach(config ->
                        eventually(() -> assertThat(oldArchiveFile(config)).isSymbolicLink()));
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void oldArchiveAndLedgerFilesMoveAndRecentOnesStay() {
        eventually(() -> assertThat(files(cold("node-1/ledger-0"), "*")).isNotEmpty());
        assertThat(files(cold("node-1/click-0"), "*")).hasSize(1);
        eventually(() -> assertThat(files(clickFiles(cluster.config(1)), "attempts-*"))
                .filteredOn(file -> Files.isRegularFile(file, NOFOLLOW_LINKS))
                .hasSize(1));
    }

    @Test
    void aColdPeriodIsStillReadExportedAndVerified() {
        assertThat(client.get("/v1/periods/" + DAY + "/invoices/1")
                        .get("clicks")
                        .asLong())
                .isEqualTo(CLICKS);
        Path export = folder.resolve("export");

        clickledger("export --period", DAY, "--dir", folder.resolve("cluster"), "--out", export)
                .succeeded();
        clickledger("verify", export).succeeded();
    }

    @Test
    void aColdClickCanStillBeVoided() {
        client.submit(new Verdict("v", "c7", Verdict.Action.VOID, "farm", NOON));
        client.flush();

        assertThat(client.get("/v1/clicks?click_id=c7&event_time=" + NOON)
                        .get("void")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void aDamagedColdFileIsRepaired() throws IOException {
        Path file = oldArchiveFile(cluster.config(2));
        byte[] sound = Files.readAllBytes(file);
        byte[] damaged = sound.clone();
        damaged[damaged.length / 2] ^= 1;

        Files.write(file.toRealPath(), damaged);

        eventually(() -> assertThat(file).hasBinaryContent(sound));
    }

    @Test
    void aNodeThatLosesBothDisksGetsItsColdFilesBack() throws IOException {
        NodeConfig config = cluster.config(3);
        cluster.stop(3);
        Disks.empty(config.dataDir());
        Disks.empty(cold("node-3"));

        cluster.start(3);

        eventually(() -> assertThat(oldArchiveFile(config))
                .isSymbolicLink()
                .hasSameBinaryContentAs(oldArchiveFile(cluster.config(1))));
    }

    @Test
    void aRestorePutsOldFilesOnTheColdDisk(@TempDir Path other) throws IOException {
        NodeConfig config = restoreInto(other);

        assertThat(oldArchiveFile(config))
                .as("an old file needs no room on the restored data disk")
                .isSymbolicLink();
        assertThat(files(config.coldDir().resolve("ledger-0"), "*")).isNotEmpty();
        assertThat(files(clickFiles(config), "attempts-*")).anyMatch(file -> Files.isRegularFile(file, NOFOLLOW_LINKS));
        LocalCluster local = LocalCluster.open(other.resolve("restored"));
        try {
            local.start(QuickStart.NODE);
            local.awaitReady();
            Path export = other.resolve("export");
            eventually(() -> clickledger("export --period", DAY, "--dir", local.directory(), "--out", export)
                    .succeeded());
            clickledger("verify", export).succeeded();
        } finally {
            local.kill();
        }
    }

    /** It also runs the restore for a second time. */
    @Test
    void whatRootRestoresToTheColdDiskBelongsToTheNodesUser(@TempDir Path other) throws IOException {
        assumeTrue("root".equals(System.getProperty("user.name")), "only root may give files away");
        NodeConfig config = restoreInto(other);
        Disks.empty(other.resolve("cold"));
        Files.setAttribute(config.configDir(), "unix:uid", 4242);

        clickledger("restore --from", other.resolve("backup"), "--config", config.configDir())
                .succeeded();

        assertThat(oldArchiveFile(config)).isSymbolicLink().isRegularFile();
        try (Stream<Path> paths = Files.walk(other.resolve("cold"))) {
            assertThat(paths.skip(1))
                    .allSatisfy(path ->
                            assertThat(Files.getAttribute(path, "unix:uid")).isEqualTo(4242));
        }
    }

    /** The node would take them for signs of its cold disk, and wait for that. */
    @Test
    void aRestoreKeepsNoLinkIntoAnAbandonedOnesColdFolder(@TempDir Path other) throws IOException {
        NodeConfig config = restoreInto(other);
        Path abandoned = Files.createFile(other.resolve("later-day.crc-00000000.parquet"));
        Path link = Files.createSymbolicLink(clickFiles(config).resolve("later-day.parquet"), abandoned);

        clickledger("restore --from", other.resolve("backup"), "--config", config.configDir())
                .succeeded();

        assertThat(link).doesNotExist();
        assertThat(abandoned).exists();
        assertThat(oldArchiveFile(config)).isSymbolicLink().isRegularFile();
    }

    /** A file stands in for a closed folder, which would not stop root. */
    @Test
    void aRestoreThatFailedOnItsColdFolderCanBeCorrected(@TempDir Path other) throws IOException {
        assertThat(tryRestore(other, Files.createFile(other.resolve("closed"))).exitCode())
                .isOne();

        assertThat(oldArchiveFile(restoreInto(other))).isSymbolicLink().isRegularFile();
    }

    @Test
    void aRestoreReplacesItsColdFolderOnlyUntilACopyOfTheNodeHasUsedThat(@TempDir Path other) throws IOException {
        Path replaced = restoreInto(other).coldDir();
        NodeConfig config = restoreInto(other);
        assertThat(replaced).doesNotExist();
        Files.createDirectory(config.coldDir().resolve("disk-label-of-the-copy"));

        assertThat(tryRestore(other, other.resolve("cold")).err()).contains("holds a cluster already");
        assertThat(oldArchiveFile(config)).isRegularFile();
    }

    private static NodeConfig restoreInto(Path other) throws IOException {
        tryRestore(other, other.resolve("cold")).succeeded();
        return NodeConfig.read(other.resolve("restored/node-1/config"));
    }

    private static Command tryRestore(Path other, Path coldDir) throws IOException {
        Path backup = other.resolve("backup");
        clickledger("backup --dir", folder.resolve("cluster"), "--out", backup).succeeded();
        return clickledger(
                "restore --nodes 1 --set memory.heap=512m --set retention.hot=3d --set",
                "cold.dir=" + coldDir,
                "--from",
                backup,
                "--dir",
                other.resolve("restored"),
                "--port",
                Ports.free());
    }

    private static Path cold(String path) {
        return folder.resolve("cold")
                .resolve(cluster.config(1).spec().clusterId())
                .resolve(path);
    }

    private static Path clickFiles(NodeConfig config) {
        return config.dataDir().resolve("click-0/files");
    }

    private static Path dayFile(NodeConfig config) {
        return clickFiles(config).resolve("manifest-" + DAY + ".part");
    }

    private static Path oldArchiveFile(NodeConfig config) {
        List<Path> found = files(clickFiles(config), "attempts-click-0-0000000000-*.parquet");
        assertThat(found).hasSize(1);
        return found.getFirst();
    }

    private static List<Path> files(Path directory, String glob) {
        List<Path> found = new ArrayList<>();
        try (var files = Files.newDirectoryStream(directory, glob)) {
            files.forEach(found::add);
        } catch (IOException e) {
            throw new AssertionError("cannot list " + directory, e);
        }
        return found;
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(2)).untilAsserted(assertion);
    }
}
