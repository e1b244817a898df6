package clickledger.members;

import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.NodeConfig;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the operations page on a cluster from {@code init}, whose nodes run in this JVM. */
class ShutOutTest {
    private final Map<String, Node> running = new HashMap<>();
    private Path home;
    private int port;

    @AfterEach
    void stopAll() {
        running.values().forEach(Node::close);
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void aMachineThatWasReplacedOrRemovedServesNothingAndHarmsNobody(@TempDir Path folder) throws IOException {
        found(folder, 3);
        stop("node-3");
        eventually()
                .until(() -> admin("nodes replace 3 " + address(4) + " --no-wait --out " + home.resolve("new-3"))
                                .exitCode()
                        == 0);
        start("new-3");
        awaitHealthy();
        Path log = home.resolve("new-3/data/click-0/log/raft-meta");
        byte[] incarnation = Files.readAllBytes(log);

        start("node-3");
        awaitRefusal(3, "this machine of node 3 has been replaced");
        stop("node-3");
        stop("new-3");
        start("new-3");
        awaitHealthy();
        assertThat(log).hasBinaryContent(incarnation);

        admin("nodes add " + address(5) + " --no-wait --out " + home.resolve("node-4"))
                .succeeded();
        start("node-4");
        admin("nodes remove 1").succeeded();
        awaitRefusal(1, "node 1 has been removed");
        awaitHealthy();

        // It needs nobody to tell it again.
        stopAll();
        start("node-1");
        awaitRefusal(1, "node 1 has been removed");
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void aNewNodeGetsNoIdThatOnlyTheAdminFolderRemembers(@TempDir Path folder) throws IOException {
        found(folder, 3);
        Path lastId = Files.writeString(home.resolve("admin/last-node-id"), "7\n");

        admin("nodes add " + address(5) + " --no-wait --out " + home.resolve("new"))
                .succeeded();

        assertThat(home.resolve("new/node.properties")).content().contains("node.id=8");
        assertThat(lastId).hasContent("8");
    }

    /** The operator names no id, and writes no file but the runbook's. */
    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void norOneThatWasGivenOutInAHistoryThatNoNodeHas(@TempDir Path folder) throws IOException {
        found(folder, 3);
        stop("node-1");
        eventually()
                .until(() -> admin("nodes add " + address(4) + " --no-wait --out " + home.resolve("first"))
                                .exitCode()
                        == 0);
        assertThat(home.resolve("first/node.properties")).content().contains("node.id=4");
        for (String lost : List.of("node-2", "node-3")) {
            stop(lost);
            Files.move(home.resolve(lost + "/data"), folder.resolve(lost));
            Files.deleteIfExists(home.resolve(lost + "/roster"));
        }
        start("node-1", "node-2", "node-3");
        Files.createFile(home.resolve("node-1/data/lost-disks-are-gone"));
        awaitHealthy();
        assertThat(duties()).isEqualTo("1 \"active\", 2 \"active\", 3 \"active\"");

        admin("nodes add " + address(5) + " --no-wait --out " + home.resolve("second"))
                .succeeded();

        assertThat(home.resolve("second/node.properties")).content().contains("node.id=5");
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void aCommandThatFailsShutsNobodyOutAndAddsNobody(@TempDir Path folder) throws IOException {
        found(folder, 4);
        String before = duties();
        Path key = home.resolve("admin/ca.key");
        Path away = Files.move(key, folder.resolve("ca.key"));
        Command keyless = admin("nodes add " + address(5) + " --no-wait --out " + home.resolve("new"));
        Files.move(away, key);

        SoftAssertions.assertSoftly(softly -> {
            softly.assertThat(keyless.err()).contains("ca.key");
            softly.assertThat(admin("nodes add " + address(2) + " --no-wait --out " + home.resolve("twin"))
                            .err())
                    .contains("node 2 has that address");
            softly.assertThat(admin("nodes remove 4 44 --no-wait").err()).contains("there is no node 44");
            softly.assertThat(admin("nodes remove 3 4 --no-wait").err()).contains("no node was removed");
            softly.assertThat(duties()).isEqualTo(before);
            softly.assertThat(home.resolve("new")).doesNotExist();
        });

        admin("nodes remove 4 --no-wait").succeeded();
        admin("nodes wait").succeeded();
        assertThat(home.resolve("admin/urls")).content().contains(address(3)).doesNotContain(address(4));
    }

    private void found(Path folder, int nodes) throws IOException {
        home = folder.resolve("cluster");
        port = Ports.free();
        clickledger(
                        "init --set shards=1 --set data.dir=data --set memory.heap=512m --set memory.ids=64m --node",
                        IntStream.rangeClosed(1, nodes).mapToObj(this::address).collect(Collectors.joining(",")),
                        "--out",
                        home)
                .succeeded();
        for (int node = 1; node <= nodes; node++) {
            start("node-" + node);
        }
        clickledger("found --dir", home.resolve("admin")).succeeded();
        awaitHealthy();
    }

    private String duties() {
        return admin("nodes list --json")
                .lastLineAsJson()
                .get("nodes")
                .valueStream()
                .map(node -> node.get("id") + " " + node.get("duty"))
                .collect(Collectors.joining(", "));
    }

    private void start(String... folders) throws IOException {
        for (String folder : folders) {
            Path settings = home.resolve(folder).resolve(NodeConfig.SETTINGS_FILE);
            Files.writeString(settings, Files.readString(settings).replace("0.0.0.0", "127.0.0.1"));
            running.put(folder, Node.start(NodeConfig.read(home.resolve(folder)), Node.Environment.REAL));
        }
    }

    private void stop(String folder) {
        running.remove(folder).close();
    }

    private void awaitHealthy() {
        eventually().until(() -> admin("status").exitCode() == 0);
    }

    private void awaitRefusal(int machine, String why) {
        eventually()
                .until(() ->
                        admin("status --url https://" + address(machine)).err().contains(why));
    }

    private Command admin(String words) {
        return clickledger(words, "--dir", home.resolve("admin"));
    }

    private String address(int machine) {
        return "127.0.0.1:" + (port + machine - 1);
    }
}
