package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that works, but clearly worse than its peers, loses its leads and is named, and no other is. */
class SlowNodeTest {
    private static final ShardId SHARD = ShardId.click(0);

    private Scheduler scheduler = new Scheduler(1);
    private final Set<SimulatedNode> stuttering = new HashSet<>();
    private World world;

    enum Fault {
        DELAY("has a delay"),
        LOSS("loses"),
        DISK("its disk takes"),
        STOP_AND_GO("it pauses");

        final String reason;

        Fault(String reason) {
            this.reason = reason;
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneOfFiveIsAvoidedWithinFiveSecondsAndGetsItsLeadsBackSlowly(Fault fault) {
        found(5);
        SimulatedNode slow = leader();
        strike(slow, fault);
        scheduler.runFor(5000);

        assertThat(leadsAny(slow)).isFalse();
        for (SimulatedNode node : world.nodes()) {
            assertThat(avoidedBy(node)).containsExactly(slow);
            AvoidedNodes.Why why = node.avoided().why(slow.id()).orElseThrow();
            assertThat(why.kind()).isEqualTo(AvoidedNodes.Kind.SLOW);
            assertThat(why.detail()).contains(fault.reason);
        }
        assertThat(scheduler.runUntil(() -> leadsAny(slow) || !allAvoid(List.of(slow)), 60_000))
                .isFalse();

        heal();
        assertThat(scheduler.runUntil(() -> leadsAny(slow), 20_000)).isFalse();
        assertThat(allAvoid(List.of())).isTrue();
        assertThat(scheduler.runUntil(() -> leadsAny(slow), 30_000)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void oneOfThreeIsAvoided(Fault fault) {
        found(3);
        SimulatedNode slow = leader();
        strike(slow, fault);
        scheduler.runFor(10_000);

        assertThat(scheduler.runUntil(() -> leadsAny(slow) || !allAvoid(List.of(slow)), 30_000))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void lossIsAvoidedWithinFiveSecondsWhicheverPacketsItTakes(int nodes) {
        for (long seed = 0; seed < 30; seed++) {
            scheduler = new Scheduler(seed);
            found(nodes);
            SimulatedNode slow = leader();
            strike(slow, Fault.LOSS);
            scheduler.runFor(5000);

            assertThat(allAvoid(List.of(slow)) && !leadsAny(slow))
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void twoOfFiveAreAvoided(Fault fault) {
        found(5);
        List<SimulatedNode> slow = world.nodes().subList(0, 2);
        slow.forEach(node -> strike(node, fault));
        scheduler.runFor(15_000);

        assertThat(allAvoid(slow)).isTrue();
        assertThat(slow).noneMatch(this::leadsAny);
    }

    @ParameterizedTest
    @EnumSource
    void nobodyIsAvoidedWhereAllHaveTheFault(Fault fault) {
        found(5);
        world.nodes().forEach(node -> strike(node, fault));

        assertThat(scheduler.runUntil(() -> !allAvoid(List.of()), 60_000)).isFalse();
    }

    @Test
    void aSlowNodeIsUsedAgainWhileTheDeadLeaveNoRoom() {
        found(5);
        SimulatedNode slow = world.node(1);
        strike(slow, Fault.DELAY);
        world.node(2).kill();
        scheduler.runFor(5000);
        assertThat(allAvoid(List.of(slow))).isTrue();

        world.node(3).kill();
        scheduler.runFor(3000);
        assertThat(allAvoid(List.of())).isTrue();

        world.node(3).start();
        scheduler.runFor(3000);
        assertThat(allAvoid(List.of(slow))).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void twoSlowNodesDoNotTakeTurnsWhenADeadOneLeavesRoomForOne(Fault fault) {
        found(5);
        world.nodes().subList(0, 2).forEach(node -> strike(node, fault));
        scheduler.runFor(15_000);
        world.node(3).kill();
        scheduler.runFor(3000);

        assertThat(scheduler.runUntil(() -> !allAvoid(List.of(world.node(1))), 60_000))
                .isFalse();
    }

    @Test
    void aDrainedNodeWithNoSpareOneGoesOnVotingAndLeadsOnlyForWantOfAnother() {
        found(3);
        SimulatedNode drained = leader();
        new Inspector(world).ask(ShardId.CONTROL, new RosterChange.Assign(drained.id(), Roster.Duty.DRAINED));
        scheduler.runFor(5000);
        assertThat(scheduler.runUntil(() -> leadsAny(drained) || !allAvoid(List.of(drained)), 30_000))
                .isFalse();

        leader().kill();
        new Inspector(world).ask(SHARD, new NumberList.Add(1, 0));
        scheduler.runFor(5000);
        assertThat(leadsAny(drained)).isFalse();
    }

    @Test
    void oneBadLinkCondemnsNeitherEnd() {
        found(3);
        world.network().cut(1, 2);

        assertThat(scheduler.runUntil(() -> !allAvoid(List.of()), 30_000)).isFalse();
    }

    private void found(int nodes) {
        world = Product.worldOfLists(scheduler, nodes, NumberList::new);
        new Inspector(world).ask(SHARD, new NumberList.Add(0, 0));
        scheduler.runFor(30_000);
    }

    private void strike(SimulatedNode node, Fault fault) {
        switch (fault) {
            case DELAY -> world.network().impair(node.id(), 50, 0);
            case LOSS -> world.network().impair(node.id(), 0, 0.02);
            case DISK -> node.setDiskDelay(50);
            case STOP_AND_GO -> {
                stuttering.add(node);
                stutter(node);
            }
        }
    }

    private void stutter(SimulatedNode node) {
        if (stuttering.contains(node)) {
            node.pause();
            scheduler.after(200, node::resume);
            scheduler.after(300, () -> stutter(node));
        }
    }

    private void heal() {
        stuttering.clear();
        world.nodes().forEach(node -> world.network().impair(node.id(), 0, 0));
        world.nodes().forEach(node -> node.setDiskDelay(0));
    }

    private boolean allAvoid(List<SimulatedNode> avoided) {
        return world.nodes().stream()
                .filter(SimulatedNode::running)
                .allMatch(node -> avoidedBy(node).equals(avoided));
    }

    private List<SimulatedNode> avoidedBy(SimulatedNode judge) {
        return world.nodes().stream()
                .filter(node -> judge.avoided().contains(node.id()))
                .toList();
    }

    private SimulatedNode leader() {
        return world.group(SHARD).leaders().getFirst().node();
    }

    private boolean leadsAny(SimulatedNode node) {
        return world.groups().stream().anyMatch(group -> group.on(node.id()).believesItLeads());
    }
}
