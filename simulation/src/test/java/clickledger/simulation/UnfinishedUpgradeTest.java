package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnfinishedUpgradeTest {
    @Format(value = "test.hasty", since = 5)
    record TooNew() {}

    /** By mistake, it saves a record of format version 5 whatever the cluster writes. */
    private record Hasty() implements Concern {
        @Override
        public Object apply(Object entry) {
            return entry;
        }

        @Override
        public byte[] state() {
            return Wire.encode(new TooNew());
        }

        @Override
        public CompletableFuture<?> handle(Request<?> request) {
            return null;
        }
    }

    @Test
    void aCheckpointThatTheLastReleaseCannotReadWaitsForTheFinish() {
        Scheduler scheduler = new Scheduler(1);
        Roster newest = World.founding(Setup.oneShardOfEachKind(), 3);
        Roster last = new Roster(0, newest.replicas(), newest.lastId(), newest.seats(), newest.targets(), 4, null);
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
        world.beginWithFormat(4);
        Inspector inspector = new Inspector(world);
        long version = inspector
                .ask(ShardId.CONTROL, new RosterChange.AtVersion(0, new RosterChange.Read()))
                .version();

        var _ = world.outside().callLeader(ShardId.CONTROL, new SaveCheckpoint(), 120_000);
        scheduler.runFor(30_000);
        assertThat(world.nodes()).noneMatch(node -> node.dataDisk().exists("control-0/checkpoint"));

        inspector.ask(ShardId.CONTROL, new RosterChange.RaiseFormat(5, version));
        scheduler.runFor(30_000);
        assertThat(world.nodes()).allMatch(node -> node.dataDisk().exists("control-0/checkpoint"));
    }
}
