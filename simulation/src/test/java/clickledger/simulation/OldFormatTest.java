package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.ReleaseReport;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster whose roster still names a format version that is no longer written. */
class OldFormatTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "2, 2", "2, 3", "3, 3", "2, 4", "3, 4"})
    void itServesBesideNoNodeThatWritesThatVersionAndThenRaisesItUnasked(int version, int newestOfTheEarlier) {
        World world = ofFormat(version, 3);
        Scheduler scheduler = world.scheduler();
        Set<Integer> earlier = new HashSet<>(Set.of(3));
        world.onStart((node, _, transport, _) -> {
            if (earlier.contains(node.id())) {
                transport.serve(
                        ReleaseReport.Read.class,
                        (_, _) -> CompletableFuture.completedFuture(
                                new ReleaseReport("earlier", newestOfTheEarlier, version)));
            }
        });

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);

        scheduler.runFor(30_000);
        assertThat(world.nodes()).noneMatch(SimulatedNode::ready);

        earlier.clear();
        world.nodes().subList(1, 3).forEach(SimulatedNode::crash);
        world.nodes().subList(1, 3).forEach(SimulatedNode::start);
        scheduler.runFor(30_000);

        for (SimulatedNode node : world.nodes()) {
            var report = world.outside().callNode(node.id(), new ReleaseReport.Read(), 1000);
            scheduler.runFor(1000);
            assertThat(report.join().clusterFormat()).isEqualTo(FormatVersion.OLDEST_WRITTEN);
            assertThat(node.ready()).isTrue();
        }
        assertThat(new Inspector(world)
                        .ask(ShardId.CONTROL, new RosterChange.Read())
                        .sizing())
                .as("what would keep the earlier release from reading that it must stop")
                .isNull();
    }

    /** The roster tells a node of its removal, and that release decodes none that has a sizing. */
    @Test
    @KnownIssue(failsWith = "what keeps the earlier release from reading that it was removed")
    void aNodeThatMissedTheUpgradeCanReadOfItsRemoval() {
        World world = ofFormat(1, 4);
        world.trustEveryDisk();

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().subList(0, 3).forEach(SimulatedNode::start);
        Inspector inspector = new Inspector(world);
        inspector.await(
                ShardId.CONTROL,
                new RosterChange.Read(),
                roster -> roster.formatVersion() == FormatVersion.OLDEST_WRITTEN);

        inspector.ask(ShardId.CONTROL, new RosterChange.Remove(List.of(4)));
        Roster told = inspector.await(
                ShardId.CONTROL,
                new RosterChange.Read(),
                roster -> roster.seats().size() == 3);

        assertThat(told.sizing())
                .as("what keeps the earlier release from reading that it was removed")
                .isNull();
    }

    private static World ofFormat(int version, int nodes) {
        Roster newest = World.founding(Setup.oneShardOfEachKind(), nodes);
        Roster first =
                new Roster(0, newest.replicas(), newest.lastId(), newest.seats(), newest.targets(), version, null);
        World world = new World(
                new Scheduler(1),
                Setup.oneShardOfEachKind(),
                nodes,
                Product.compared(Product.withRoster(Product.replicas(), first)));
        world.beginWithFormat(version);
        return world;
    }
}
