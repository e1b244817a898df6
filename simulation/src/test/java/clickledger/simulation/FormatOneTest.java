package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.ReleaseReport;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose roster still names format version 1. */
class FormatOneTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itServesBesideNoNodeThatWritesThatVersionAndThenRaisesItUnasked(int newestOfTheEarlier) {
        Scheduler scheduler = new Scheduler(1);
        Roster newest = World.founding(Setup.oneShardOfEachKind(), 3);
        Roster first = new Roster(0, newest.replicas(), newest.lastId(), newest.seats(), newest.targets(), 1, null);
        World world = new World(
                scheduler,
                Setup.oneShardOfEachKind(),
                3,
                Product.compared(Product.withRoster(Product.replicas(), first)));
        Set<Integer> earlier = new HashSet<>(Set.of(2, 3));
        world.onStart((node, _, transport, _) -> {
            if (earlier.contains(node.id())) {
                transport.serve(
                        ReleaseReport.Read.class,
                        (_, _) ->
                                CompletableFuture.completedFuture(new ReleaseReport("earlier", newestOfTheEarlier, 1)));
            }
        });
        world.beginWithFormat(1);
        world.nodes().forEach(Node::crash);
        world.nodes().forEach(Node::start);

        scheduler.runFor(30_000);
        assertThat(world.nodes()).noneMatch(Node::ready);

        earlier.clear();
        world.nodes().subList(1, 3).forEach(Node::crash);
        world.nodes().subList(1, 3).forEach(Node::start);
        scheduler.runFor(30_000);

        for (Node node : world.nodes()) {
            var report = world.outside().callNode(node.id(), new ReleaseReport.Read(), 1000);
            scheduler.runFor(1000);
            assertThat(report.join().clusterFormat()).isEqualTo(2);
            assertThat(node.ready()).isTrue();
        }
        assertThat(new Inspector(world)
                        .ask(ShardId.CONTROL, new RosterChange.Read())
                        .sizing())
                .as("what would keep the earlier release from reading that it must stop")
                .isNull();
    }
}
