package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.BootFolder;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes of three are up, and one of them can't tell whether its disk is an old copy. */
@Tag("faults")
class DiskInDoubtTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @TempDir
    Path folder;

    @Test
    void foldersThatAreCopiedBackServeNothingUntilTheWitnessReturns() throws IOException {
        try (ManualCluster cluster = start()) {
            LocalNode witness = cluster.local().node(1);
            LocalNode putBack = cluster.local().node(2);
            LocalNode behind = cluster.local().node(3);
            cluster.store("/v1/clicks", clicks("a"));
            behind.kill();
            putBack.kill();
            copy(putBack.directory(), folder.resolve("image"));
            putBack.start(QuickStart.NODE);
            eventually().until(() -> LocalCluster.isReady(putBack));
            cluster.store("/v1/clicks", clicks("b"));
            cluster.local().kill();
            Files.move(putBack.directory(), folder.resolve("lost"));
            Files.move(folder.resolve("image"), putBack.directory());
            putBack.start(QuickStart.NODE);
            behind.start(QuickStart.NODE);

            assertThatNode2Waits(cluster);
            assertThat(cluster.node(3)
                            .post("/v1/nodes/remove", Map.of("nodes", List.of(1), "version", 0))
                            .status())
                    .as("the removal of the only holder")
                    .isEqualTo(503);

            witness.start(QuickStart.NODE);
            eventually().until(() -> cluster.local().nodes().stream().allMatch(LocalCluster::isReady));
            assertThat(billed(cluster)).isEqualTo(600);
        }
    }

    @Test
    void aRebootedNodeServesOnAnOperatorsWord() throws IOException {
        try (ManualCluster cluster = start()) {
            LocalNode rebooted = cluster.local().node(2);
            cluster.store("/v1/clicks", clicks("a"));
            String earlierRun = cluster.node(2)
                    .get("/v1/nodes/2/trust")
                    .json()
                    .required("run")
                    .stringValue();
            cluster.local().node(1).kill();
            rebooted.kill();
            Files.delete(BootFolder.of(NodeConfig.read(rebooted.configDir())).resolve("boot.marks"));
            rebooted.start(QuickStart.NODE);
            assertThatNode2Waits(cluster);
            assertThat(cluster.node(3).post("/v1/nodes/9/trust", Map.of()).status())
                    .isEqualTo(404);
            assertThat(cluster.node(3).post("/v1/nodes/2/trust", Map.of()).status())
                    .isEqualTo(400);
            assertThat(cluster.node(3)
                            .post("/v1/nodes/2/trust", Map.of("run", earlierRun))
                            .status())
                    .isEqualTo(409);

            assertThat(Command.run(cluster.local().directory(), "nodes", "trust", "2")
                            .succeeded()
                            .out())
                    .contains("node 2 now votes in click-0, control-0, ledger-0");
            eventually()
                    .until(() -> cluster.node(3).post("/v1/clicks", clicks("b")).status() == 200);

            cluster.local().node(1).start(QuickStart.NODE);
            eventually().until(() -> cluster.local().nodes().stream().allMatch(LocalCluster::isReady));
            assertThat(billed(cluster)).isEqualTo(600);
        }
    }

    private static void assertThatNode2Waits(ManualCluster cluster) {
        eventually()
                .until(() ->
                        Command.run(cluster.local().directory(), "status").out().contains("clickledger nodes trust 2"));
        assertThat(cluster.node(3).post("/v1/clicks", clicks("refused")).status())
                .isEqualTo(503);
    }

    private static long billed(ManualCluster cluster) {
        cluster.setClock(NOON.plus(Duration.ofDays(1)));
        return cluster.awaitSeal("2027-02-01").required("clicks").asLong();
    }

    private ManualCluster start() throws IOException {
        return new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"));
    }

    private static List<Map<String, Object>> clicks(String prefix) {
        return IntStream.range(0, 300)
                .mapToObj(i -> click(prefix + "-" + i, 1, 1, NOON, 250_000))
                .toList();
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
