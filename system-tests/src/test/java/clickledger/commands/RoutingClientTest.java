package clickledger.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.http.Routes;
import clickledger.core.model.ShardMap;
import clickledger.server.node.Node;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The Java client and real nodes, over TLS. */
class RoutingClientTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Pattern TOOK_CLICKS =
            Pattern.compile("clickledger_gateway_attempts_total\\{result=\"accepted\"} [1-9]");

    private int sent;

    @Test
    void aClientLearnsTheNodesAndTheirIdsFromOneUrlAndOutlivesThatNode(@TempDir Path directory) throws IOException {
        LocalCluster.Shape shape = new LocalCluster.Shape(3, NOON, Map.of(), true);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, shape, Node.Environment.REAL);
                ClickLedgerClient client = ClickLedgerClient.to(
                                LocalCluster.open(directory).node(1).url())
                        .token(LocalCluster.open(directory).token())
                        .caFile(directory.resolve("ca.pem"))
                        .open();
                ClickLedgerClient third = ClickLedgerClient.to(
                                LocalCluster.open(directory).node(3).url())
                        .caFile(directory.resolve("ca.pem"))
                        .open()) {
            assertKeysAreTheNodes(client, cluster.config(1).spec().initialMap());
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(1)).until(() -> {
                send(client);
                return TOOK_CLICKS
                        .matcher(new String(
                                third.request("GET", "/metrics", null).body(), US_ASCII))
                        .find();
            });

            cluster.stop(1);
            send(client);
            cluster.setClock(NOON.plusSeconds(60));

            String counts = "/v1/advertisers/17/counts?from=" + NOON + "&to=" + NOON.plusSeconds(60);
            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(
                                    client.get(counts).at("/windows/0/clicks").asInt(0))
                            .isEqualTo(sent));
        }
    }

    /** The client must route by the keys that the nodes route by. */
    private static void assertKeysAreTheNodes(ClickLedgerClient client, ShardMap map) {
        byte[] answer = client.request("GET", "/v1/routes", null).body();
        JsonNode said = JsonMapper.shared().readTree(answer);
        Routes routes = Routes.parse(answer);
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            long number = 1 + (random.nextLong(Long.MAX_VALUE) >> random.nextInt(60));
            String id = "c" + number;
            assertThat(routes.leaderOfClick(id.getBytes(US_ASCII), 0, id.length()))
                    .isEqualTo(said.at("/clicks/" + map.clickShardOf(id).index() + "/node")
                            .asInt(0));
            assertThat(routes.leaderOfAdvertiser(number))
                    .isEqualTo(
                            said.at("/advertisers/" + map.ledgerShardOf(number).index() + "/node")
                                    .asInt(0));
        }
    }

    private void send(ClickLedgerClient client) {
        assertThat(Stream.generate(() -> client.submit(new Click("c" + sent++, 17, 4211, NOON, 1, null)))
                        .limit(300)
                        .toList())
                .map(CompletableFuture::join)
                .allMatch(Outcome::confirmed);
    }
}
