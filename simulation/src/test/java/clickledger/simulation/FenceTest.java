package clickledger.simulation;

import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Growth;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.growth.SeedFile;
import clickledger.core.io.Wire;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A fence is never undone, so it comes only once the child is sure to open. */
class FenceTest {
    @Test
    void aSeedThatNoLogEntryHoldsOpensTheChild() {
        HandOverScript script = new HandOverScript(EntryLimit.SMALLEST::apply);
        script.sendVoid(script.send(script.moving()));
        script.churnParentsFiles();

        Object open = script.growUpTo(CHILD, HandOver.Open.class).awaitRequest();

        assertThat(Wire.encode(open)).hasSizeGreaterThan(EntryLimit.SMALLEST.maxBytes());
        script.end();
    }

    @Test
    void aReplicaCopiesASeedFileThatItHasLostOrFindsDamaged() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        script.stopCopyingAtTheOpening();
        script.grow();
        script.churnParentsFiles();

        SimulatedNode first = script.world.node(1);
        SimulatedNode second = script.world.node(2);
        first.dataDisk().delete(seedsOn(first).getFirst());
        second.expectDamage();
        second.dataDisk().flipBit(seedsOn(second).getFirst());
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);
        script.unableToCopy.clear();

        script.end();
    }

    @Test
    void theFenceWaitsForTheLastCopySoThatAnyNodeMayDieAtIt() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        HandOverScript.Gate warm = script.growUpTo(CHILD, HandOver.Warm.class);
        int slow = aFollowerOfTheChild(script).id();
        script.slowToCopy.add(slow);
        SimulatedNode leader = script.world.group(CHILD).leaders().getFirst().node();
        warm.open();

        assertNoFence(script, "node " + slow + " is not ready");

        script.slowToCopy.clear();
        HandOverScript.Gate open = script.growUpTo(CHILD, HandOver.Open.class);
        leader.kill();
        open.open();
        script.send(script.moving());
        leader.start();
        script.end();
    }

    @Test
    void theFenceWaitsForANodeWithoutRoomWhichCopiesNothing() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        SimulatedNode full = script.world.node(2);
        full.setDiskLow(true);
        script.operator.want(1);

        assertNoFence(script, "node 2 has no room above disk.reserve");

        assertThat(full.dataDisk().paths(CHILD + "/files/.*")).isEmpty();
        full.setDiskLow(false);
        script.end();
    }

    @Test
    void theFenceWaitsUntilTheControlShardCanLoseANode() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        HandOverScript.Gate warm = script.growUpTo(CHILD, HandOver.Warm.class);
        int leader =
                script.world.group(ShardId.CONTROL).leaders().getFirst().node().id();
        SimulatedMember follower = script.world.group(ShardId.CONTROL).on(leader % 3 + 1);
        follower.node().stickLoop(ShardId.CONTROL, 120_000);
        script.skip(1000);
        script.await("it is out of service", () -> !follower.serving());
        warm.open();

        assertNoFence(script, "control-0 has no replica to spare");

        script.pass(120_000);
        script.end();
    }

    @Test
    void aReplicaThatCannotOpenIsNotSaidToServe() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        HandOverScript.Gate open = script.growUpTo(CHILD, HandOver.Open.class);
        SimulatedNode late = aFollowerOfTheChild(script);
        script.slowToCopy.add(late.id());
        open.open();
        script.operator.awaitEnd();
        script.pass(5000);

        assertThat(script.world.group(CHILD).on(late.id()).serving()).isFalse();

        script.slowToCopy.clear();
        script.await("it serves", script.world.group(CHILD).on(late.id())::serving);
        script.end();
    }

    private static void assertNoFence(HandOverScript script, String reason) {
        script.pass(30_000);
        assertThat(script.inspector.ask(PARENT, new HandOver.ReadBirths()).births())
                .isEmpty();
        assertThat(script.inspector
                        .ask(ShardId.CONTROL, new Growth.AskHindrance())
                        .text())
                .contains(reason);
        script.send(script.moving());
    }

    /** Once the leads are spread. */
    private static SimulatedNode aFollowerOfTheChild(HandOverScript script) {
        script.pass(30_000);
        return script.world.node(
                script.world.group(CHILD).leaders().getFirst().node().id() % 3 + 1);
    }

    private static List<String> seedsOn(SimulatedNode node) {
        return node.dataDisk().paths(CHILD + "/files/" + SeedFile.PREFIX + ".*");
    }
}
