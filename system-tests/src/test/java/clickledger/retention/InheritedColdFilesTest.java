package clickledger.retention;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.node.Node;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that get a second click shard after a day has moved to the cold directory. */
class InheritedColdFilesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

    @TempDir
    Path folder;

    @Test
    void theChildMovesItsCopyThereTooAndVoidsItsClicks() throws IOException {
        Map<String, String> settings = Map.of(
                "shards",
                "1",
                "retention.hot",
                "3d",
                "cold.dir",
                folder.resolve("cold").toString());
        List<String> ids = IntStream.range(0, 20).mapToObj(i -> "c" + i).toList();
        try (EmbeddedCluster cluster =
                new EmbeddedCluster(folder.resolve("cluster"), NOON, settings, Node.Environment.REAL)) {
            ClickLedgerClient client = cluster.client();
            ids.forEach(id -> client.submit(new Click(id, 1, 1, NOON, 1000, null)));
            client.flush();
            cluster.setClock(NOON.plus(Duration.ofDays(5)));
            await().atMost(Duration.ofMinutes(5))
                    .untilAsserted(() -> assertThat(
                                    client.get("/v1/periods/2027-01-05").toString())
                            .contains("\"sealed\""));
            cluster.setClock(NOON.plus(Duration.ofDays(6)));
            awaitCold(cluster, "click-0");

            clickledger("nodes shards 2 --dir", folder.resolve("cluster")).succeeded();
            cluster.setClock(NOON.plus(Duration.ofDays(7)));
            awaitCold(cluster, "click-1");

            ids.forEach(id -> client.submit(new Verdict("v", id, Verdict.Action.VOID, "farm", NOON)));
            client.flush();
            assertThat(ids)
                    .allMatch(id -> client.get("/v1/clicks?click_id=" + id + "&event_time=" + NOON)
                            .get("void")
                            .asBoolean());
        }
    }

    private static void awaitCold(EmbeddedCluster cluster, String shard) {
        for (NodeConfig node : cluster.configs()) {
            Path files = node.dataDir().resolve(shard, "files");
            await().atMost(Duration.ofMinutes(5))
                    .untilAsserted(() -> assertThat(new LocalDisk(files).list(""))
                            .filteredOn(name -> name.startsWith("attempts-click-0-"))
                            .isNotEmpty()
                            .allMatch(name -> Files.isSymbolicLink(files.resolve(name))));
        }
    }
}
