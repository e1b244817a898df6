package clickledger.retention;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cli.Main;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.cluster.config.NodeConfig;
import clickledger.commands.Ports;
import clickledger.server.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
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
    private static final List<Node> NODES = new ArrayList<>();
    private static final List<NodeConfig> CONFIGS = new ArrayList<>();

    @TempDir
    static Path folder;

    private static ClickLedgerClient client;

    @BeforeAll
    static void ageOneDay() throws IOException {
        LocalCluster cluster = LocalCluster.create(
                folder.resolve("cluster"),
                3,
                Ports.free(),
                NOON,
                Map.of(
                        "shards",
                        "1",
                        "retention.hot",
                        "3d",
                        "cold.dir",
                        folder.resolve("cold").toString()));
        for (var node : cluster.nodes()) {
            CONFIGS.add(NodeConfig.read(node.configDir()));
            NODES.add(Node.start(CONFIGS.getLast(), Node.Environment.REAL));
        }
        eventually(() -> assertThat(cluster.nodes()).allMatch(LocalCluster::isReady));
        client = ClusterOptions.of(cluster.directory()).client().open();
        for (int i = 0; i < CLICKS; i++) {
            client.submit(new Click("c" + i, 1, 1 + i % 5, NOON, 1000, null));
        }
        setClock(LATER);
        eventually(() -> assertThat(dayFile(CONFIGS.getFirst())).exists());
        client.submit(new Click("recent", 2, 1, LATER, 1000, null));
        setClock(LATER.plus(Duration.ofDays(1)));
        CONFIGS.forEach(
                config -> eventually(() -> assertThat(oldArchiveFile(config)).isSymbolicLink()));
    }

    @AfterAll
    static void stop() {
        if (client != null) {
            client.close();
        }
        NODES.forEach(Node::close);
    }

    @Test
    void oldArchiveAndLedgerFilesMoveAndRecentOnesStay() {
        eventually(() ->
                assertThat(files(folder.resolve("cold/node-1/ledger-0"), "*")).isNotEmpty());
        assertThat(files(folder.resolve("cold/node-1/click-0"), "*")).hasSize(1);
        eventually(() -> assertThat(files(clickFiles(CONFIGS.getFirst()), "attempts-*"))
                .filteredOn(file -> Files.isRegularFile(file, NOFOLLOW_LINKS))
                .hasSize(1));
    }

    @Test
    void aColdPeriodIsStillReadExportedAndVerified() {
        assertThat(client.get("/v1/periods/" + DAY + "/invoices/1")
                        .get("clicks")
                        .asLong())
                .isEqualTo(CLICKS);
        String export = folder.resolve("export").toString();

        assertThat(Main.commandLine()
                        .execute(
                                "export",
                                "--dir",
                                folder.resolve("cluster").toString(),
                                "--period",
                                DAY,
                                "--out",
                                export))
                .isZero();
        assertThat(Main.commandLine().execute("verify", export)).isZero();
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
        Path file = oldArchiveFile(CONFIGS.get(1));
        byte[] sound = Files.readAllBytes(file);
        byte[] damaged = sound.clone();
        damaged[damaged.length / 2] ^= 1;

        Files.write(file.toRealPath(), damaged);

        eventually(() -> assertThat(file).hasBinaryContent(sound));
    }

    @Test
    void aNodeThatLosesBothDisksGetsItsColdFilesBack() throws IOException {
        NodeConfig config = CONFIGS.getLast();
        NODES.removeLast().close();
        delete(config.dataDir());
        delete(folder.resolve("cold/node-3"));

        NODES.add(Node.start(config, Node.Environment.REAL));

        eventually(() -> assertThat(oldArchiveFile(config))
                .isSymbolicLink()
                .hasSameBinaryContentAs(oldArchiveFile(CONFIGS.getFirst())));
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

    private static void delete(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    private static void setClock(Instant now) {
        client.flush();
        eventually(() -> assertThat(client.request("POST", "/v1/clock", Map.of("now", now.toString()))
                        .status())
                .isEqualTo(200));
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(2)).untilAsserted(assertion);
    }
}
