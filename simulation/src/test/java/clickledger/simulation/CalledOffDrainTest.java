package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import org.junit.jupiter.api.Test;

/** Four nodes hold two shards of each kind, and one is drained and resumed. Only the click shards have files to wait with. */
class CalledOffDrainTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final ClusterSpec spec = Setup.shardsOfEachKind(2);
    private final World world = Product.worldOfLists(scheduler, spec, 4, NumberList::new);
    private final Inspector inspector = new Inspector(world);

    @Test
    void theMovesEnd() {
        drainAndResume(1L << 30);
    }

    @Test
    void alsoIfTheOthersHaveNoRoom() {
        drainAndResume(1200);
    }

    private void drainAndResume(long othersFreeBytes) {
        for (ShardId shard : spec.initialMap().clickShards()) {
            for (int number = 0; number < 300; number++) {
                inspector.ask(shard, new NumberList.Add(number, 1000));
            }
        }
        scheduler.runFor(3000);
        world.nodes().stream().skip(1).forEach(node -> node.dataDisk().setFreeBytes(othersFreeBytes));
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(1, Roster.Duty.DRAINED));
        scheduler.runFor(10_000);

        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(1, Roster.Duty.ACTIVE));

        scheduler.runFor(10_000);
        assertThat(scheduler.runUntil(() -> world.groups().stream().allMatch(Group::isPlaced), Inspector.PATIENCE_MS))
                .as("whether the moves end")
                .isTrue();
    }
}
