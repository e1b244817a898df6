package clickledger.server.admin.health;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 1 of three, each of which holds every shard. */
class ReadyTest {
    private static final ShardId CLICKS = ShardId.click(0);
    private static final ShardId LEDGER = ShardId.ledger(0);
    private static final long HOUR_MS = 3_600_000;

    private Set<ShardId> cutOffFrom = Set.of();

    @Test
    void aLeaderThatOnlyThisNodeCannotReachIsAnObstacle() {
        cutOffFrom = Set.of(LEDGER);
        assertThat(obstacle(Set.of(CLICKS, ShardId.CONTROL), Set.of(), 2, HOUR_MS))
                .contains("this node cannot reach the leader of ledger-0");
    }

    @Test
    void oneShardWithoutALeaderLeavesNodesForTheOthers() {
        assertThat(obstacle(Set.of(CLICKS, LEDGER), Set.of(), 3, 0)).isEmpty();
        assertThat(obstacle(Set.of(CLICKS, ShardId.CONTROL), Set.of(), 2, 0)).isEmpty();
    }

    @Test
    void notIfTheNodeIsCutOffOrNoClickCanBeTaken() {
        assertThat(obstacle(Set.of(CLICKS), Set.of(), 1, HOUR_MS)).isPresent();
        assertThat(obstacle(Set.of(LEDGER, ShardId.CONTROL), Set.of(), 3, HOUR_MS))
                .isPresent();
    }

    @Test
    void aStartWaitsForItsReplicasButNotForEverForOneThatHasNoLeader() {
        assertThat(obstacle(Set.of(CLICKS, LEDGER, ShardId.CONTROL), Set.of(LEDGER), 3, HOUR_MS))
                .isPresent();
        assertThat(obstacle(Set.of(CLICKS, ShardId.CONTROL), Set.of(LEDGER), 3, 0))
                .isPresent();
        assertThat(obstacle(Set.of(CLICKS, ShardId.CONTROL), Set.of(LEDGER), 3, HOUR_MS))
                .isEmpty();
    }

    @Test
    void aStartWaitsAMinuteAtMostForItsOwnTablesOfIds() {
        List<NodeView> nodes = List.of(new NodeView(
                new Member(1, "", "", ""),
                State.READY,
                List.of(report(CLICKS, true, false).asBuilding())));

        assertThat(Ready.whyStillStarting(nodes, 1, 0)).contains("click-0 is building its table of ids");
        assertThat(Ready.whyStillStarting(nodes, 2, 0)).isEmpty();
        assertThat(Ready.whyStillStarting(nodes, 1, HOUR_MS)).isEmpty();
    }

    /** The last node that it hears leads. */
    private Optional<String> obstacle(Set<ShardId> led, Set<ShardId> idle, int heard, long runningMs) {
        List<NodeView> nodes = Stream.of(1, 2, 3)
                .map(id -> new NodeView(
                        new Member(id, "", "", ""),
                        id > heard ? State.DOWN : id == 1 && !idle.isEmpty() ? State.CATCHING_UP : State.READY,
                        Stream.of(CLICKS, LEDGER, ShardId.CONTROL)
                                .filter(_ -> id <= heard)
                                .map(shard -> report(
                                        shard, id > 1 || !idle.contains(shard), id == heard && led.contains(shard)))
                                .toList()))
                .toList();
        return Ready.obstacle(nodes, cutOffFrom, 1, runningMs);
    }

    private static ReplicaReport report(ShardId shard, boolean serving, boolean leading) {
        return new ReplicaReport(shard, serving, leading, 1, 1, List.of(1, 2, 3));
    }
}
