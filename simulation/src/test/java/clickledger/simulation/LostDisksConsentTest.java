package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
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

/** {@code lost-disks-are-gone} gives up the disks that are lost when it is given, and no others. */
class LostDisksConsentTest {
    private static final String FILE = "lost-disks-are-gone";
    private static final long HOUR_MS = 3_600_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final World world = Product.worldOfLists(scheduler, 3, NumberList::new);
    private final Group group = world.group(ShardId.click(0));
    private final SimulatedNode survivor = world.node(1);
    private final List<SimulatedNode> others = List.of(world.node(2), world.node(3));

    @BeforeEach
    void serve() {
        new Inspector(world).ask(group.shard(), new NumberList.Add(0, 100));
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        scheduler.runFor(2000);
    }

    @Test
    void itIsUsedUpByOneLoss() throws IOException {
        startOthersEmpty();
        await(() -> world.groups().stream().allMatch(each -> each.leaders().isEmpty()));
        consent();
        await(() -> world.groups().stream().noneMatch(each -> each.leaders().isEmpty()));

        demandNewConsentForTheNextLoss();
    }

    @Test
    void aFileFromBeforeTheStartCountsForNothing() throws IOException {
        world.nodes().forEach(SimulatedNode::kill);
        consent();
        survivor.start();

        demandNewConsentForTheNextLoss();
    }

    @Test
    void itGivesUpNoDiskThatHasAnsweredSince() throws IOException {
        others.forEach(SimulatedNode::cutPower);
        others.getFirst().start();
        scheduler.runFor(5000);
        consent();
        scheduler.runFor(10_000);

        demandNewConsentForTheNextLoss();
    }

    @Test
    void itDoesNotWaitForNodesThatStayAway() throws IOException {
        others.forEach(SimulatedNode::kill);
        scheduler.runFor(5000);
        consent();
        scheduler.runFor(11 * 60_000);

        demandNewConsentForTheNextLoss();
    }

    @Test
    void norDoesItWaitInAPausedNode() throws IOException {
        others.forEach(SimulatedNode::kill);
        scheduler.runFor(5000);
        survivor.pause();
        consent();
        scheduler.runFor(HOUR_MS);
        survivor.resume();

        demandNewConsentForTheNextLoss();
    }

    private void demandNewConsentForTheNextLoss() throws IOException {
        startOthersEmpty();
        scheduler.runFor(20_000);
        assertThat(group.leaders()).as("leaders with nobody's consent").isEmpty();
        assertThat(survivor.dataDisk().exists(FILE)).isFalse();

        consent();
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
    }

    private void startOthersEmpty() {
        others.forEach(node -> node.mount(node.newDisk(), node.configDisk()));
        others.forEach(SimulatedNode::start);
    }

    private void consent() throws IOException {
        // The disk would report the write to a program that may have died.
        survivor.dataDisk().onStep(_ -> {});
        survivor.dataDisk().replace(FILE, new byte[0]);
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
