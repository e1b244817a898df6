package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two machines of three are lost, with replicas that came to them after the founding. */
class MovedReplicaRevivalTest {
    private final Scheduler scheduler = new Scheduler(1);

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void everyShardGoesOnFromTheSurvivor(int founders) throws IOException {
        World world = Product.worldOfLists(scheduler, founders, NumberList::new);
        Inspector inspector = new Inspector(world);
        inspector.ask(ShardId.click(0), new NumberList.Add(0, 100));
        if (founders == 3) {
            world.enlist(() -> inspector.ask(ShardId.CONTROL, new RosterChange.Add("new:4", "", null)))
                    .start();
        }
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(1, Roster.Duty.DRAINED));
        await(
                world,
                () -> world.node(1).reports().isEmpty()
                        && world.groups().stream().allMatch(Group::isPlaced));
        scheduler.runFor(2000);
        Roster roster = world.roster();
        SimulatedNode survivor = world.node(2);
        List<SimulatedNode> lost = List.of(world.node(3), world.node(4));
        for (SimulatedNode node : lost) {
            node.mount(node.newDisk(), node.newDisk());
            RosterCopy.write(node.configDisk(), roster);
            FirstDisks.read(survivor.configDisk()).orElseThrow().write(node.configDisk());
        }
        lost.forEach(SimulatedNode::start);
        scheduler.runFor(5000);
        assertThat(world.groups()).allMatch(group -> group.leaders().isEmpty());

        List<SimulatedNode> consenting = List.of(survivor, world.node(1));
        for (SimulatedNode node : consenting) {
            node.dataDisk().replace("lost-disks-are-gone", new byte[0]);
        }

        await(world, () -> survivor.ready() && lost.stream().allMatch(SimulatedNode::ready));
        await(world, () -> world.groups().stream().allMatch(Group::isPlaced));
        inspector.ask(ShardId.click(0), new NumberList.Add(1, 100));
        // The inspector sends a request again if it gets no answer.
        assertThat(inspector.ask(ShardId.click(0), new NumberList.Read(true)).all().stream()
                        .distinct())
                .containsExactly(0L, 1L);
        // The drained node has no replica that could serve.
        await(world, () -> consenting.stream().noneMatch(node -> node.dataDisk().exists("lost-disks-are-gone")));
    }

    private void await(World world, BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
