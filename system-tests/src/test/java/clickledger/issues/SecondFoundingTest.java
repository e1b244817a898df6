package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.LocalDisk;
import clickledger.contract.ManualCluster;
import clickledger.core.io.FormatVersion;
import clickledger.raft.MemberId;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.StartsFirst;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All founders start from the folders that they were created with, and so found an empty cluster with the same id. */
@Tag("faults")
@StartsFirst
class SecondFoundingTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSurvivorKeepsItsHistoryAndTheEmptyClusterStops(int formatVersion) throws IOException {
        try (ManualCluster cluster = new ManualCluster(founders(3, formatVersion), NOON)) {
            for (int i = 0; i < 100; i++) {
                cluster.store("/v1/clicks", clicks(i));
            }
            cluster.setClock(NOON.plus(Duration.ofDays(1)));
            String seal = cluster.awaitSeal("2027-02-01").required("seal_hash").asString();
            cluster.local().nodes().forEach(LocalNode::stop);
            List<LocalNode> nodes = cluster.local().nodes();
            for (LocalNode node : nodes) {
                startAsCreated(node);
            }
            eventually().until(() -> nodes.stream().allMatch(LocalCluster::isReady));

            putBack(nodes.get(2));
            eventually()
                    .ignoreExceptions()
                    .until(() -> nodes.subList(0, 2).stream()
                            .anyMatch(node -> cluster.node(node.id())
                                    .get("/v1/periods")
                                    .text()
                                    .contains("founded twice")));
            nodes.forEach(LocalNode::kill);
            Files.move(nodes.get(0).directory(), folder.resolve("second-1"));
            Files.move(first(nodes.get(0)), nodes.get(0).directory());
            nodes.get(0).start(Launch.PLAIN);
            nodes.get(2).start(Launch.PLAIN);

            eventually().until(() -> LocalCluster.isReady(nodes.get(0)) && LocalCluster.isReady(nodes.get(2)));
            assertThat(cluster.node(3).get("/v1/periods/2027-02-01").text()).contains(seal);
        }
    }

    @Test
    void itAlsoStopsIfTheSurvivorsHaveALeader() throws Exception {
        LocalCluster local = oneFounder();
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.node(1).kill();
            eventually()
                    .until(() -> cluster.node(2).post("/v1/clicks", clicks(1)).status() == 200);

            signalSurvivors(local, "-STOP");
            startAsCreated(local.node(1));
            eventually().until(() -> LocalCluster.isReady(local.node(1)));
            signalSurvivors(local, "-CONT");

            eventually().until(() -> cluster.node(1).get("/v1/periods").text().contains("founded twice"));
            eventually()
                    .until(() ->
                            cluster.node(2).post("/v1/clicks", clicks(0)).text().contains("\"duplicate\":3"));
        }
    }

    @Test
    void inFormatVersion1ASurvivorWithNoCheckpointKeepsItsLogs() throws Exception {
        LocalCluster local = founders(1, 1);
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.kill();
            startAsCreated(local.node(1));
            eventually().until(() -> LocalCluster.isReady(local.node(1)));

            local.node(2).start(Launch.PLAIN);
            eventually().until(() -> cluster.node(1).get("/v1/periods").text().contains("founded twice"));
            local.node(1).kill();
            local.node(3).start(Launch.PLAIN);

            assertThat(Files.readString(local.node(2).logFile())).doesNotContain("is deleted");
            eventually()
                    .ignoreExceptions()
                    .until(() ->
                            cluster.node(2).post("/v1/clicks", clicks(0)).text().contains("\"duplicate\":3"));
        }
    }

    @Test
    @KnownIssue(failsWith = "a confirmed click, sent again")
    void anEmptyClusterThatMeetsNoSurvivorConfirmsNothing() throws IOException {
        LocalCluster local = oneFounder();
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.kill();
            startAsCreated(local.node(1));
            eventually().until(() -> LocalCluster.isReady(local.node(1)));

            assertThat(cluster.store("/v1/clicks", clicks(0))
                            .required("accepted")
                            .asInt())
                    .as("a confirmed click, sent again")
                    .isZero();
        }
    }

    /** A release that kept no owner could leave another cluster's list in a node's folder. */
    @Test
    void aStaleListOfFirstDisksIsNoSecondFounding() throws IOException {
        try (ManualCluster cluster =
                new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"))) {
            LocalNode odd = cluster.local().node(3);
            odd.kill();
            new FirstDisks(List.of(new MemberId(1, 77)), true).write(new LocalDisk(odd.configDir()));
            cluster.store("/v1/clicks", clicks(0));
            odd.start(Launch.PLAIN);

            eventually().until(() -> cluster.local().nodes().stream().allMatch(LocalCluster::isReady));
            assertThat(cluster.node(3).get("/v1/periods").status()).isEqualTo(200);
        }
    }

    private LocalCluster oneFounder() throws IOException {
        return founders(1, FormatVersion.newest());
    }

    private LocalCluster founders(int nodes, int formatVersion) throws IOException {
        Map<String, String> small = Map.of("memory.heap", "512m", "memory.ids", "64m", "shards", "1");
        LocalCluster local = LocalCluster.create(
                folder.resolve("cluster"), Ports.free(), new LocalCluster.Shape(nodes, NOON, small));
        for (LocalNode node : local.nodes()) {
            ClusterDefinition newest = node.config().definition();
            new ClusterDefinition(
                            newest.spec(),
                            newest.replicas(),
                            newest.founders(),
                            newest.adminTokenSha256(),
                            newest.local(),
                            newest.settings(),
                            null,
                            formatVersion)
                    .write(node.configDir());
        }
        return local;
    }

    private static void growAndClick(ManualCluster cluster) {
        Command.run(cluster.local().directory(), "nodes", "add", "--no-wait").succeeded();
        Command.run(cluster.local().directory(), "nodes", "add").succeeded();
        cluster.store("/v1/clicks", clicks(0));
    }

    private static void signalSurvivors(LocalCluster local, String signal) throws IOException, InterruptedException {
        for (int id = 2; id <= 3; id++) {
            String pid = Long.toString(local.node(id).process().orElseThrow().pid());
            assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid)
                            .start()
                            .waitFor())
                    .isZero();
        }
    }

    private void startAsCreated(LocalNode node) throws IOException {
        Files.move(node.directory(), first(node));
        Files.createDirectories(node.configDir());
        for (String name : List.of("cluster.def", NodeConfig.SETTINGS_FILE)) {
            Files.copy(
                    first(node).resolve("config").resolve(name),
                    node.configDir().resolve(name));
        }
        node.start(Launch.PLAIN);
    }

    private void putBack(LocalNode node) throws IOException {
        node.kill();
        Files.move(node.directory(), folder.resolve("second-" + node.id()));
        Files.move(first(node), node.directory());
        node.start(Launch.PLAIN);
    }

    private Path first(LocalNode node) {
        return folder.resolve("first-" + node.id());
    }

    private static List<Map<String, Object>> clicks(int request) {
        return IntStream.range(0, 3)
                .mapToObj(i -> click(request + "-" + i, 1, 1, NOON, 250_000))
                .toList();
    }
}
