package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.FoundingState;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnfinishedUpgradeTest {
    /** By mistake, it saves a record of format version 3 whatever the cluster writes. */
    private record Hasty() implements Concern {
        @Override
        public Object apply(Object entry) {
            return entry;
        }

        @Override
        public byte[] state() {
            return Wire.encode(new FoundingState.Read());
        }

        @Override
        public CompletableFuture<?> handle(Request<?> request) {
            return null;
        }
    }

    /** The last release cuts the list of lost files, and its backups and restores leave those files out. */
    @Test
    void offloadingGoesOnWithoutALostFileOnlyAfterTheFinish() throws IOException {
        OffloadScript script = OffloadScript.ofFormat(3, Setup.small(4, false, 40));
        script.age(30);
        String path = script.world
                .node(1)
                .dataDisk()
                .paths("click-0/files/attempts-.*")
                .getFirst();
        OffloadSimulationTest.lose(path, script.world.nodes());

        for (int step = 0; step < 10; step++) {
            script.advance(script.newOffloader());
        }
        assertThat(script.state().scrub().lost()).isEmpty();
        assertThat(script.state().isEmpty()).isTrue();
        assertThat(script.failures).last().asString().contains("finish the upgrade");

        long version =
                script.inspector.ask(ShardId.CONTROL, new RosterChange.Read()).version();
        script.inspector.ask(ShardId.CONTROL, new RosterChange.RaiseFormat(4, version));
        script.offloadAll();
        assertThat(script.state().isEmpty()).isFalse();
        assertThat(script.state().scrub().lost()).hasSize(1);
    }

    @Test
    void aCheckpointThatTheLastReleaseCannotReadWaitsForTheFinish() {
        Scheduler scheduler = new Scheduler(1);
        Roster newest = World.founding(Setup.oneShardOfEachKind(), 3);
        Roster last = new Roster(0, newest.replicas(), newest.lastId(), newest.seats(), newest.targets(), 2, null);
        Replica.Factory others = Product.replicas();
        Replica.Factory control = ControlReplica.factory(Map.of(
                RosterKeeper.NAME,
                (concern, saved) -> new RosterKeeper(concern, saved, last),
                "hasty",
                (_, _) -> new Hasty()));
        World world = new World(
                scheduler,
                Setup.oneShardOfEachKind(),
                3,
                (context, checkpoint) ->
                        (context.shard().equals(ShardId.CONTROL) ? control : others).open(context, checkpoint));
        world.beginWithFormat(2);
        Inspector inspector = new Inspector(world);
        long version = inspector
                .ask(ShardId.CONTROL, new RosterChange.AtVersion(0, new RosterChange.Read()))
                .version();

        var _ = world.outside().callLeader(ShardId.CONTROL, new SaveCheckpoint(), 120_000);
        scheduler.runFor(30_000);
        assertThat(world.nodes()).noneMatch(node -> node.dataDisk().exists("control-0/checkpoint"));
        assertThat(world.nodes().stream().flatMap(node -> node.dataDisk().paths(".*/log/log_.*").stream()))
                .isNotEmpty()
                .allMatch(path -> path.matches(".*/log_(inprogress_)?\\d+"));

        inspector.ask(ShardId.CONTROL, new RosterChange.RaiseFormat(3, version));
        scheduler.runFor(30_000);
        assertThat(world.nodes()).allMatch(node -> node.dataDisk().exists("control-0/checkpoint"));
    }
}
