package clickledger.server.admin.health;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Peers.State;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RoutesRouteTest {
    @Test
    void itNamesEachNodesStateAndEachRangesLeaderIfThereIsOne() {
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.nodes = List.of(
                    FakeCluster.node(1, State.CATCHING_UP, false),
                    FakeCluster.node(2, State.READY, true),
                    FakeCluster.node(3, State.DOWN, false));
            JsonNode routes = cluster.client().get("/v1/routes").json();

            assertThat(routes.get("nodes").findValuesAsString("state")).containsExactly("catching_up", "ready", "down");
            assertThat(routes.at("/clicks/1")).isEqualTo(TestClient.parse("{\"from\":1434451968,\"node\":2}"));

            cluster.nodes = List.of(FakeCluster.node(1, State.READY, false));
            assertThat(cluster.client().get("/v1/routes").json().at("/advertisers/0"))
                    .isEqualTo(TestClient.parse("{\"from\":0,\"node\":null}"));
        }
    }
}
