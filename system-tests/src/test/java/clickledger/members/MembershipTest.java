package clickledger.members;

import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalNode;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MembershipTest {
    private static final String NOW = "2027-01-05T12:00:00Z";
    private static final int CLICKS = 5000;

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void idsAndTotalsSurviveGrowthFiveReplicasAndTheRemovalOfLiveAndDeadNodes() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, NOW, Map.of("segment.rows", "1000"))) {
            List<Map<String, Object>> clicks = IntStream.range(0, CLICKS)
                    .mapToObj(i -> Api.click("c" + i, 1 + i % 10, 1, NOW, 1000))
                    .toList();
            cluster.store("/v1/clicks", clicks);

            nodes("add", "--no-wait");
            assertThat(replicasOn(nodes("add"), 5))
                    .as("five nodes get five replicas")
                    .isEqualTo(7);
            assertThat(replicasOn(nodes("drain", "5"), 5))
                    .as("no node is spare")
                    .isEqualTo(7);
            nodes("resume", "5");
            assertThat(replicasOn(nodes("replicas", "3"), 5)).isBetween(4L, 5L);
            assertThat(Command.run(directory, "status").out())
                    .contains("any 1 of 5 nodes", "clickledger nodes replicas 5");
            assertThat(replicasOn(nodes("replicas", "5"), 5)).isEqualTo(7);
            nodes("replicas", "3");

            assertThat(replicasOn(nodes("drain", "2"), 2)).isZero();
            cluster.local().node(3).kill();
            JsonNode left = nodes("remove", "2", "3");
            assertThat(Api.rows(left.get("nodes"), "id")).containsExactly("1", "4", "5");

            // Only nodes that joined later are left to make a majority.
            cluster.local().node(1).kill();
            Api survivor = cluster.node(5);
            Api.Answer again = eventually().until(() -> survivor.post("/v1/clicks", clicks), it -> it.status() == 200);
            assertThat(again.json().get("duplicate").intValue()).isEqualTo(CLICKS);

            cluster.startAll();
            cluster.setClock(Instant.parse("2027-01-06T07:00:00Z"));
            assertThat(cluster.awaitSeal("2027-01-05").get("clicks").intValue()).isEqualTo(CLICKS);
        }
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void theReplicasRiseOnceANodeThatWasDrainedDuringTheGrowthIsResumed() throws IOException {
        try (var _ = new ManualCluster(directory, NOW, Map.of())) {
            nodes("add", "--no-wait");
            nodes("drain", "4", "--no-wait");
            nodes("add", "--no-wait");

            assertThat(replicasOn(nodes("resume", "4"), 5)).isEqualTo(7);
        }
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void waitingForARemovalStopsTheLocalNode() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, NOW, Map.of())) {
            nodes("add", "--no-wait");
            ProcessHandle removed = cluster.local().node(4).process().orElseThrow();
            nodes("remove", "4", "--no-wait");

            nodes("wait");

            assertThat(cluster.local().nodes()).extracting(LocalNode::id).containsExactly(1, 2, 3);
            eventually().until(() -> !removed.isAlive());
        }
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void aLocalClusterWithADrainedNodeStartsAgain() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, NOW, Map.of())) {
            nodes("drain", "2");
            eventually().until(() -> cluster.node(2).get("/health/ready").status() == 503);
            cluster.local().stop();

            cluster.startAll();

            assertThat(cluster.node(2).get("/health/ready").status()).isEqualTo(503);
        }
    }

    @Test
    void aNodeThatIsRemovedInGoodOrderIsNotToldToKeepItsDisk() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, NOW, Map.of("shards", "3"))) {
            cluster.store(
                    "/v1/clicks",
                    IntStream.range(0, 100)
                            .mapToObj(i -> Api.click("c" + i, 1, 1, NOW, 1000))
                            .toList());
            nodes("add");
            LocalNode leaver = cluster.local().node(4);

            nodes("remove", "4", "--no-wait");
            eventually().until(() -> Files.readString(leaver.logFile()).contains("has handed its click shards over"));

            assertThat(leaver.logFile()).content().doesNotContain("keep this disk");
        }
    }

    private JsonNode nodes(String... arguments) {
        Command command = run(arguments);
        assertThat(command.exitCode()).as(command.err()).isZero();
        return new JsonMapper().readTree(command.out());
    }

    private Command run(String... arguments) {
        return Command.run(directory, ("nodes " + String.join(" ", arguments) + " --json").split(" "));
    }

    private static long replicasOn(JsonNode nodes, int node) {
        return nodes.get("shards")
                .valueStream()
                .flatMap(shard -> shard.get("voters").valueStream())
                .filter(voter -> voter.intValue() == node)
                .count();
    }
}
