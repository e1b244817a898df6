package clickledger.simulation;

import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Growth;
import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.model.Attempt;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.simulation.world.SimulatedNode;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a growth that is stopped leaves behind. */
class StoppedGrowthTest {
    private final HandOverScript script = new HandOverScript(UnaryOperator.identity());

    @Test
    void aGrowthThatIsStoppedBeforeItsFoundingLeavesNoLogAndCanBeRepeated() {
        script.send(script.moving());
        script.world.node(3).kill();
        script.operator.want(1);
        script.await("a log is made", () -> hasLog(script.world.node(1)));
        script.operator.want(0);
        script.world.node(3).start();

        script.await("the logs go", () -> script.world.nodes().stream().noneMatch(StoppedGrowthTest::hasLog));

        script.grow();
        script.end();
    }

    @Test
    void aGrowthThatIsStoppedDuringItsLastCopyAddsNoShard() {
        script.send(script.moving());
        script.world.nodes().forEach(node -> script.slowToCopy.add(node.id()));
        script.operator.want(1);
        script.await("a copy begins", () -> !script.copyingSlowly.isEmpty());

        script.operator.want(0);
        script.slowToCopy.clear();
        script.operator.awaitEnd();

        assertThat(script.world.roster().shardMap(script.world.spec()).has(CHILD))
                .isFalse();
        script.end();
    }

    @Test
    void aFounderKeepsItsEmptyLogForAsLongAsItIsNotTold() {
        script.tellsFounders = false;
        script.operator.want(1);
        script.await(
                "the founders are logged",
                () -> script.world.roster().growthOrNone().hasFounded(CHILD));
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);

        script.pass(60_000);

        assertThat(script.world.nodes()).allMatch(StoppedGrowthTest::hasLog);
        script.tellsFounders = true;
        script.send(script.moving());
        script.end();
    }

    @Test
    void aStopDuringTheWarmingAddsNoShard() {
        script.send(script.moving());
        HandOverScript.Gate warm = script.growUpTo(CHILD, HandOver.Warm.class);
        // The child then serves, and the leader is still repeating the refused request.
        script.pass(1500);

        script.operator.want(0);
        warm.open();
        script.operator.awaitEnd();

        assertThat(script.world.roster().growthOrNone().births())
                .as("the births after a stop")
                .isEmpty();
    }

    /** The fence stands for the late request of an earlier control leader. */
    @Test
    void aWarmingThatAFenceOvertakesLeavesNoLaterFileOfTheParent() {
        script.send(script.moving());
        HandOverScript.Gate saving = script.growUpTo(PARENT, SaveCheckpoint.class);
        Growth.Plan plan = script.world.roster().growthOrNone().plan();
        DropInherited none = new DropInherited(script.world.spec().firstPeriod());
        script.inspector.ask(PARENT, new HandOver.Fence(plan.number(), CHILD, plan.border(), 0, none));
        String later = "attempts-" + PARENT + "-0000000001-.*";
        script.post(Stream.generate(script::staying).limit(40).toArray(Attempt[]::new));
        script.await(
                "the parent archives later rows",
                () -> script.world.nodes().stream()
                        .allMatch(node -> !node.dataDisk()
                                .paths(PARENT + "/files/" + later)
                                .isEmpty()));

        saving.open();

        script.operator.awaitEnd();
        assertThat(script.world.nodes())
                .allSatisfy(node -> assertThat(node.dataDisk().paths(CHILD + "/files/" + later))
                        .isEmpty());
        script.end();
    }

    private static boolean hasLog(SimulatedNode node) {
        return node.dataDisk().exists(CHILD + "/log");
    }
}
