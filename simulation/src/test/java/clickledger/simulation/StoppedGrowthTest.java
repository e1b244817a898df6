package clickledger.simulation;

import static clickledger.simulation.HandOverScript.CHILD;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.HandOver;
import clickledger.simulation.world.Node;
import java.util.function.UnaryOperator;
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
        script.world.nodes().forEach(Node::kill);
        script.world.nodes().forEach(Node::start);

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

    private static boolean hasLog(Node node) {
        return node.dataDisk().exists(CHILD + "/log");
    }
}
