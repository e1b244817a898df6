package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.LocalDisk;
import clickledger.contract.ManualCluster;
import clickledger.raft.MemberId;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.support.Signals;
import clickledger.support.StartsFirst;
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

/** All founders start from the folders that they were created with, and a stale copy of the admin folder may found them again. */
@Tag("faults")
@StartsFirst
class SecondFoundingTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @TempDir
    Path folder;

    @Test
    void aSurvivorKeepsItsHistoryAndTheEmptyClusterStops() throws IOException {
        try (ManualCluster cluster = new ManualCluster(founders(3), NOON)) {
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
            foundFromAStaleFolder(cluster.local());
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
            nodes.get(0).start(QuickStart.NODE);
            nodes.get(2).start(QuickStart.NODE);

            eventually().until(() -> LocalCluster.isReady(nodes.get(0)) && LocalCluster.isReady(nodes.get(2)));
            assertThat(cluster.node(3).get("/v1/periods/2027-02-01").text()).contains(seal);
        }
    }

    @Test
    void itAlsoStopsIfTheSurvivorsHaveALeader() throws Exception {
        LocalCluster local = founders(1);
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.node(1).kill();
            eventually()
                    .until(() -> cluster.node(2).post("/v1/clicks", clicks(1)).status() == 200);

            List<ProcessHandle> survivors = List.of(
                    local.node(2).process().orElseThrow(),
                    local.node(3).process().orElseThrow());
            for (ProcessHandle survivor : survivors) {
                Signals.pause(survivor);
            }
            startAsCreated(local.node(1));
            foundFromAStaleFolder(local);
            eventually().until(() -> LocalCluster.isReady(local.node(1)));
            for (ProcessHandle survivor : survivors) {
                Signals.send("CONT", survivor);
            }

            eventually().until(() -> cluster.node(1).get("/v1/periods").text().contains("founded twice"));
            eventually()
                    .until(() ->
                            cluster.node(2).post("/v1/clicks", clicks(0)).text().contains("\"duplicate\":3"));
        }
    }

    @Test
    void aSurvivorWithNoCheckpointKeepsItsLogs() throws Exception {
        LocalCluster local = founders(1);
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.kill();
            startAsCreated(local.node(1));
            foundFromAStaleFolder(local);
            eventually().until(() -> LocalCluster.isReady(local.node(1)));

            local.node(2).start(QuickStart.NODE);
            eventually().until(() -> cluster.node(1).get("/v1/periods").text().contains("founded twice"));
            local.node(1).kill();
            local.node(3).start(QuickStart.NODE);

            assertThat(Files.readString(local.node(2).logFile())).doesNotContain("is deleted");
            eventually()
                    .ignoreExceptions()
                    .until(() ->
                            cluster.node(2).post("/v1/clicks", clicks(0)).text().contains("\"duplicate\":3"));
        }
    }

    @Test
    void anEmptyClusterThatMeetsNoSurvivorConfirmsNothing() throws IOException {
        LocalCluster local = founders(1);
        try (ManualCluster cluster = new ManualCluster(local, NOON)) {
            growAndClick(cluster);
            local.kill();
            startAsCreated(local.node(1));
            Command again = Command.run(local.directory(), "found");

            assertThat(again.exitCode()).isOne();
            assertThat(again.err()).contains("has been founded before");
            assertThat(Command.run(local.directory(), "status").err()).contains("not founded");
            assertThat(cluster.node(1).post("/v1/clicks", clicks(0)).status()).isEqualTo(503);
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
            odd.start(QuickStart.NODE);

            eventually().until(() -> cluster.local().nodes().stream().allMatch(LocalCluster::isReady));
            assertThat(cluster.node(3).get("/v1/periods").status()).isEqualTo(200);
        }
    }

    @Test
    void whatAnEarlierReleaseCreatedIsNeverFounded() throws IOException {
        LocalCluster local = founders(1);
        LocalNode node = local.node(1);
        try {
            ClusterDefinition newest = node.config().definition();
            new ClusterDefinition(
                            newest.spec(),
                            newest.replicas(),
                            newest.founders(),
                            newest.adminTokenSha256(),
                            newest.local(),
                            newest.settings(),
                            null,
                            2)
                    .write(node.configDir());
            node.start(QuickStart.NODE);

            assertThat(Command.run(local.directory(), "found").err()).contains("an earlier release", "run init again");
            assertThat(LocalCluster.isReady(node)).isFalse();
        } finally {
            local.kill();
        }
    }

    private LocalCluster founders(int nodes) throws IOException {
        Map<String, String> small = Map.of("memory.heap", "512m", "memory.ids", "64m", "shards", "1");
        return LocalCluster.create(folder.resolve("cluster"), Ports.free(), new LocalCluster.Shape(nodes, NOON, small));
    }

    private static void foundFromAStaleFolder(LocalCluster local) throws IOException {
        Files.delete(local.directory().resolve("founded"));
        Command.run(local.directory(), "found").succeeded();
    }

    private static void growAndClick(ManualCluster cluster) {
        Command.run(cluster.local().directory(), "nodes", "add", "--no-wait").succeeded();
        Command.run(cluster.local().directory(), "nodes", "add").succeeded();
        cluster.store("/v1/clicks", clicks(0));
    }

    private void startAsCreated(LocalNode node) throws IOException {
        Files.move(node.directory(), first(node));
        Files.createDirectories(node.configDir());
        for (String name : List.of("cluster.def", NodeConfig.SETTINGS_FILE)) {
            Files.copy(
                    first(node).resolve("config").resolve(name),
                    node.configDir().resolve(name));
        }
        node.start(QuickStart.NODE);
    }

    private void putBack(LocalNode node) throws IOException {
        node.kill();
        Files.move(node.directory(), folder.resolve("second-" + node.id()));
        Files.move(first(node), node.directory());
        node.start(QuickStart.NODE);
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
