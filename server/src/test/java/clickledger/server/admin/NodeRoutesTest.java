package clickledger.server.admin;

import static clickledger.server.http.FakeCluster.node;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.core.tokens.Role;
import clickledger.server.http.Caller;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.HttpServer;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Tempo;
import clickledger.server.http.TestClient;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeRoutesTest {
    private final FakeCluster cluster = new FakeCluster();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aShardIsInPlaceOnlyOnceEachMachineThatIsUpServesIt() {
        NodeView serving = node(3, State.READY, false);

        assertThat(isSettledWith(serving)).isTrue();
        assertThat(isSettledWith(node(3, State.DOWN, false))).isTrue();
        assertThat(isSettledWith(node(3, State.CATCHING_UP, false))).isFalse();
        assertThat(isSettledWith(new NodeView(serving.member(), State.READY, List.of())))
                .isFalse();
    }

    @Test
    void shardsAreNotAddedPastWhatTheHeapHolds() {
        isSettledWith(node(3, State.READY, false));
        NodeServices services = new NodeServices(
                FakeCluster.SPEC,
                true,
                cluster,
                cluster,
                () -> cluster.nodes,
                Set::of,
                _ -> true,
                new PrometheusRegistry());
        try (HttpServer server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                HttpLimits.forHeap(1L << 30),
                new HttpServer.Service(
                        new NodeRoutes(services, 160 << 20).routes(),
                        token -> new Caller(token, Role.OPERATOR, List.of()),
                        (_, _, _) -> {},
                        () -> Tempo.of(3, 3, 3)))) {
            TestClient client = new TestClient(server.address().getPort(), "ops");

            assertThat(client.post("/v1/shards", "{\"click_shards\": 6, \"version\": 1}")
                            .detail())
                    .contains("memory.heap is 160m", "needs 168m");
            assertThat(client.post("/v1/shards", "{\"click_shards\": 5, \"version\": 1}")
                            .detail())
                    .as("it is passed on to the control shard")
                    .contains("no leader");
        }
    }

    private boolean isSettledWith(NodeView third) {
        cluster.nodes = List.of(node(1, State.READY, true), node(2, State.READY, false), third);
        Roster roster = new Roster(
                1,
                3,
                3,
                cluster.nodes.stream()
                        .map(view -> new Roster.Seat(view.member(), Roster.Duty.ACTIVE))
                        .toList(),
                FakeCluster.SPEC.initialMap().allShards().stream()
                        .map(shard -> new Roster.Target(shard, List.of(1, 2, 3)))
                        .toList(),
                1,
                null);
        cluster.on(RosterChange.Read.class, (_, _) -> roster);
        return cluster.client().get("/v1/nodes").json().get("settled").booleanValue();
    }
}
