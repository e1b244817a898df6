package clickledger.server.admin;

import static clickledger.server.http.FakeCluster.node;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.server.http.FakeCluster;
import java.util.List;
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
