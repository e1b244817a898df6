package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control shard goes on from a survivor that was down while nodes were added. */
class ForgottenRosterTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final World world = Product.worldOfLists(scheduler, 3, NumberList::new);
    private final Inspector inspector = new Inspector(world);
    private SimulatedNode survivor;
    private List<SimulatedNode> lost;
    private Roster last;

    @BeforeEach
    void found() {
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        scheduler.runFor(2000);
        survivor = world.node(1);
        lost = List.of(world.node(2), world.node(3));
    }

    @Test
    void theControlShardTakesBackTheRosterThatTheNodesKnow() throws IOException {
        addTwoNodesUnseen();
        goOnFromTheSurvivor(last, world.node(4), world.node(5));
        scheduler.runFor(5000);

        assertThat(inspector.ask(ShardId.CONTROL, new RosterChange.Read())).isEqualTo(last);
        assertThat(add("third").members()).extracting(Member::id).containsExactly(1, 2, 3, 4, 5, 6);
    }

    /** No node in reach knows the id. That the command remembers it by itself is shown by {@code ShutOutTest}. */
    @Test
    void anAdditionSkipsTheIdsThatOnlyItsCallerRemembers() throws IOException {
        Roster first = inspector.ask(ShardId.CONTROL, new RosterChange.Read());
        addTwoNodesUnseen();
        goOnFromTheSurvivor(first);

        assertThat(add(new RosterChange.Add("third:1", "", null).after(last.lastId()))
                        .lastId())
                .as("the id of the next node")
                .isEqualTo(6);
    }

    private void addTwoNodesUnseen() {
        survivor.crash();
        add("first");
        last = add("second");
        scheduler.runFor(3000);
    }

    /** Each node that the roster names must be started. */
    private void goOnFromTheSurvivor(Roster givenToNewMachines, SimulatedNode... added) throws IOException {
        for (SimulatedNode node : lost) {
            FirstDisks founding = FirstDisks.read(node.configDisk()).orElseThrow();
            node.mount(node.newDisk(), node.newDisk());
            RosterCopy.write(node.configDisk(), givenToNewMachines);
            founding.write(node.configDisk());
        }
        world.groups().forEach(Group::forgetApplied);
        lost.forEach(SimulatedNode::start);
        List.of(added).forEach(SimulatedNode::start);
        survivor.start();
        survivor.dataDisk().replace("lost-disks-are-gone", new byte[0]);
        await(() -> !world.group(ShardId.CONTROL).leaders().isEmpty());
    }

    private Roster add(String host) {
        return add(new RosterChange.Add(host + ":1", "", null));
    }

    private Roster add(RosterChange.Add change) {
        world.enlist(() -> inspector.ask(ShardId.CONTROL, change));
        return inspector.ask(ShardId.CONTROL, new RosterChange.Read());
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
