package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard is on three of four nodes, and the disk of the fourth nears its reserve in the middle of a copy. */
class MoveWithoutRoomTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final int NUMBERS = 300;
    private static final int FILES_THAT_FIT = 5;

    /** So many may be on their way when another writer takes the room. */
    private static final int FILES_AT_ONCE = 8;

    /** A little above the reserve. */
    private static final long LAST_BYTES = 1200;

    private final Scheduler scheduler = new Scheduler(1);
    private final World world = Product.worldOfLists(scheduler, 4, NumberList::new);
    private final Inspector inspector = new Inspector(world);
    private SimulatedNode voter;
    private SimulatedNode fourth;

    @BeforeEach
    void writeMoreThanTheLogKeeps() {
        addNumbers(0);
        voter = world.node(1);
        fourth = world.node(4);
        assertThat(filesOn(voter)).hasSizeGreaterThan(2 * (FILES_THAT_FIT + FILES_AT_ONCE));
        assertThat(filesOn(fourth)).isEmpty();
    }

    @Test
    void theCopyWaitsShortOfTheReserveAndGoesOnOnceThereIsRoom() {
        runOutOfRoomAfter(new RosterChange.SetReplicas(4));

        fourth.dataDisk().setFull(false);

        await(() -> world.group(SHARD).on(fourth.id()).serving());
        assertThat(world.group(SHARD).on(fourth.id()).disk().isWhole()).isTrue();
        assertThat(fourth.report().replicaFailures()).isZero();
    }

    @Test
    void filesThatComeSideBySideDoNotTakeTheSameRoom() {
        long margin = 1024 + 1024 / 5;
        long roomBytes = FILES_THAT_FIT * voter.dataDisk().sizeBytes(SHARD + "/files/numbers-0");
        inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(4));

        scheduler.runUntil(
                () -> {
                    fourth.dataDisk().setFreeBytes(margin + roomBytes - bytesOn(fourth));
                    return false;
                },
                30_000);

        assertThat(bytesOn(fourth)).isBetween(roomBytes / 2, roomBytes);
    }

    @Test
    void itStillWaitsAfterAllNodesHaveRestarted() {
        runOutOfRoomAfter(new RosterChange.SetReplicas(4));

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);

        assertItWaits();
    }

    @Test
    void fewerReplicasCallItOff() {
        runOutOfRoomAfter(new RosterChange.SetReplicas(4));

        assertItIsCalledOffBy(new RosterChange.SetReplicas(3));
    }

    @Test
    void soDoesResumingTheDrainedNode() {
        runOutOfRoomAfter(new RosterChange.Assign(voter.id(), Roster.Duty.DRAINED));

        assertItIsCalledOffBy(new RosterChange.Assign(voter.id(), Roster.Duty.ACTIVE));
    }

    @Test
    void aVoterThatIsBehindDoesNotWait() {
        voter.crash();
        addNumbers(NUMBERS);

        assertTheVoterCatchesUpWithoutRoom();
    }

    @Test
    void norDoesOneWithAnEmptyDisk() {
        voter.mount(voter.newDisk(), voter.configDisk());

        assertTheVoterCatchesUpWithoutRoom();
    }

    private void runOutOfRoomAfter(RosterChange change) {
        inspector.ask(ShardId.CONTROL, change);
        await(() -> filesOn(fourth).size() >= FILES_THAT_FIT);
        fourth.dataDisk().setFreeBytes(LAST_BYTES);
        assertItWaits();
    }

    private void assertItWaits() {
        scheduler.runFor(60_000);
        assertThat(filesOn(fourth)).hasSizeLessThanOrEqualTo(FILES_THAT_FIT + FILES_AT_ONCE);
        assertThat(inspector.ask(SHARD, new NumberList.Read(true)).all()).hasSize(NUMBERS);
    }

    private void assertItIsCalledOffBy(RosterChange change) {
        inspector.ask(ShardId.CONTROL, change);
        await(() -> filesOn(fourth).isEmpty() && world.groups().stream().allMatch(Group::isPlaced));
    }

    private void assertTheVoterCatchesUpWithoutRoom() {
        voter.dataDisk().setFreeBytes(LAST_BYTES);
        voter.start();
        await(voter::ready);
        assertThat(world.group(SHARD).on(voter.id()).disk().isWhole()).isTrue();
    }

    private void addNumbers(int from) {
        for (int number = from; number < from + NUMBERS; number++) {
            inspector.ask(SHARD, new NumberList.Add(number, 1000));
        }
        scheduler.runFor(3000);
    }

    private static long bytesOn(SimulatedNode node) {
        return filesOn(node).stream().mapToLong(node.dataDisk()::sizeBytes).sum();
    }

    private static List<String> filesOn(SimulatedNode node) {
        return node.dataDisk().paths(SHARD + "/files/.*");
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
