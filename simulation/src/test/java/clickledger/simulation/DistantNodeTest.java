package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** No node is avoided for its distance or for one bad link, and distance hides no slow node. */
class DistantNodeTest {
    static final List<String> ORDERS = List.of("abc", "aabbc", "abcab", "acabb", "aaabbbccc", "abcabcabc");

    private final Scheduler scheduler = new Scheduler(1);
    private World world;

    @ParameterizedTest
    @FieldSource("ORDERS")
    void nobodyIsAvoidedWhileAnyOneNodeIsDown(String zones) {
        found(zones);
        for (SimulatedNode node : world.nodes()) {
            node.kill();
            assertAvoidsOnly(Set.of(), 10_000);
            node.start();
            assertAvoidsOnly(Set.of(), 10_000);
        }
    }

    @ParameterizedTest
    @FieldSource("ORDERS")
    void norWhileALinkIsCutOrLongerAndANodeIsDownBesides(String zones) {
        found(zones);
        Layout usual = world.layout();
        for (int down = 0; down <= (zones.length() > 3 ? zones.length() : 0); down++) {
            List<SimulatedNode> absent = down == 0 ? List.of() : List.of(world.node(down));
            absent.forEach(SimulatedNode::kill);
            for (String link : List.of("ab", "ca", "bc")) {
                BiConsumer<Integer, Integer> cut = down % 2 == 0 ? world.network()::cutLink : world.network()::cut;
                for (SimulatedNode from : RegionsTest.nodesOf(world, link.substring(0, 1))) {
                    RegionsTest.nodesOf(world, link.substring(1)).forEach(to -> cut.accept(from.id(), to.id()));
                }
                assertAvoidsOnly(Set.of(), 8000);
                world.network().heal();
                assertAvoidsOnly(Set.of(), 5000);
            }
            for (List<Integer> longer : List.of(List.of(130, 60, 70), List.of(10, 260, 70), List.of(10, 60, 270))) {
                world.network().setDistances(usual.withRoundTrips(longer));
                assertAvoidsOnly(Set.of(), 8000);
                world.network().setDistances(usual);
                assertAvoidsOnly(Set.of(), 5000);
            }
            absent.forEach(SimulatedNode::start);
        }
    }

    @ParameterizedTest
    @FieldSource("ORDERS")
    void eachNodeIsFoundOnceItsNetworkHasADelayAndNoOtherIs(String zones) {
        found(zones);
        for (SimulatedNode slow : world.nodes()) {
            world.network().impair(slow.id(), 50, 0);
            assertFound(slow, 5000, "has a delay");
            world.network().impair(slow.id(), 0, 0);
            assertThat(scheduler.runUntil(() -> avoided().isEmpty(), 20_000)).isTrue();
        }
    }

    /** Few probes fit into a round on a long link, so a lone far node must lose more. */
    @ParameterizedTest
    @CsvSource({"aabbc, 1, 0.03", "aabbc, 5, 0.2", "aaabbbccc, 2, 0.03"})
    void soIsOneThatLosesPackets(String zones, int node, double loss) {
        found(zones);
        world.network().impair(node, 0, loss);
        assertFound(world.node(node), 20_000, "loses");
    }

    @Test
    void aFarNodesSlowDiskIsFound() {
        found("aabbc");
        world.node(5).setDiskDelay(50);
        assertFound(world.node(5), 5000, "its disk takes");
    }

    @Test
    void aNodeThatHasAlwaysBeenSlowIsJudgedByItsZone() {
        world = worldOf("aabbc");
        world.network().impair(1, 50, 0);
        assertFound(world.node(1), 10_000, "has a delay");
    }

    @Test
    void aRestartDoesNotMakeADelayPassForDistance() {
        found("aabbc");
        SimulatedNode slow = world.node(5);
        slow.kill();
        world.network().impair(5, 50, 0);
        slow.start();
        assertFound(slow, 10_000, "has a delay");
    }

    @Test
    void aLoneNodeThatStaysFartherAwayIsTakenBack() {
        found("abc");
        world.network().impair(3, 50, 0);
        assertFound(world.node(3), 5000, "has a delay");

        assertThat(scheduler.runUntil(() -> avoided().isEmpty(), 21 * 60_000)).isTrue();
    }

    private void found(String zones) {
        world = worldOf(zones);
        assertAvoidsOnly(Set.of(), 30_000);
    }

    private World worldOf(String zones) {
        return Product.worldOfLists(scheduler, Setup.oneShardOfEachKind(), Layout.regions(zones, 3), NumberList::new);
    }

    private void assertFound(SimulatedNode slow, long withinMs, String reason) {
        assertAvoidsOnly(Set.of(slow.id()), withinMs);
        assertThat(slow.avoided().why(slow.id()))
                .as("node %d", slow.id())
                .hasValueSatisfying(why -> assertThat(why.detail()).contains(reason));
        assertAvoidsOnly(Set.of(slow.id()), 10_000);
    }

    private void assertAvoidsOnly(Set<Integer> nodes, long forMs) {
        for (long ms = 0; ms < forMs; ms += 250) {
            scheduler.runFor(250);
            assertThat(avoided()).as("at %d ms", scheduler.nowMs()).isSubsetOf(nodes);
        }
    }

    private Set<Integer> avoided() {
        return world.nodes().stream()
                .filter(node -> node.running() && node.avoided().contains(node.id()))
                .map(SimulatedNode::id)
                .collect(Collectors.toSet());
    }
}
