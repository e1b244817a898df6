package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that answers heartbeats and is of no use costs about what a dead one does, and doesn't pass for sound. */
class SickNodeTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final long SICK_MS = 60_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final Set<Long> terms = new HashSet<>();
    private World world;
    private int added;

    enum Sickness {
        DISK_HANGS,
        LOOP_STICKS,
        GETS_NO_DATA,
        REACHES_NOBODY
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aLeaderWhoseLoopSticksGivesWay(int nodes) {
        found(nodes);
        leader().stickLoop(SHARD, SICK_MS);
        scheduler.runFor(2500);

        assertThat(confirmsWithin(500)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aLeaderWhoseEntriesReachNobodyGivesWay(int nodes) {
        found(nodes);
        silenceDataFrom(leader());

        assertThat(confirmsWithin(3000)).isTrue();
    }

    /** Nothing is written, so only a read can show it. */
    @Test
    void anIdleLeaderWhoseDiskHangsGivesWay() {
        found(3);
        SimulatedNode sick = leader();
        sick.stallDisk(SICK_MS);
        scheduler.runFor(3000);

        assertThat(leader()).isNotEqualTo(sick);
    }

    /** So it is with a replica whose work on files hangs, while its log and its loop go on. */
    @Test
    void aReplicaThatAppliesNothingDoesNotKeepTheLeadThatItWins() {
        found(3);
        SimulatedNode leader = leader();
        SimulatedNode sick = world.node(leader.id() % 3 + 1);
        SimulatedNode third = world.node(sick.id() % 3 + 1);
        sick.setLateApplying(1);
        third.crash();
        assertThat(confirmsWithin(1000)).isTrue();
        // Only the sick one has that entry, so only it can win.
        leader.crash();
        third.start();
        new Inspector(world).trustAfterRefusal();
        scheduler.runFor(6000);

        assertThat(confirmsWithin(1000)).isTrue();
    }

    @Test
    void aNodeThatFailsAsALeaderGetsTheLeadEverMoreRarely() {
        found(3);
        scheduler.runFor(30_000);
        silenceDataFrom(leader());
        noteTerms();
        int before = terms.size();
        writeFor(600_000);

        // Without the growing wait there are two elections every 27 s.
        assertThat(terms.size() - before).isBetween(3, 20);
    }

    /** No read takes long enough to be a stall. */
    @Test
    void aNodeWhoseDiskIsAlwaysSlowLeadsNothingUntilItIsQuickAgain() {
        found(3);
        scheduler.runFor(30_000);
        SimulatedNode sick = leader();
        sick.setDiskDelay(400);
        scheduler.runFor(20_000);
        assertThat(scheduler.runUntil(() -> leadsAny(sick), SICK_MS)).isFalse();

        sick.setDiskDelay(0);
        assertThat(scheduler.runUntil(() -> leadsAny(sick), SICK_MS)).isTrue();
    }

    @Test
    void whereAllDisksAreSlowALeaderStaysUnlessItSticks() {
        found(3);
        scheduler.runFor(30_000);
        // Two writes in a row take less than a stall.
        world.nodes().forEach(node -> node.setDiskDelay(210));
        // One node may notice a moment before the others.
        scheduler.runFor(10_000);
        long term = term();
        scheduler.runFor(SICK_MS);
        assertThat(term()).isEqualTo(term);

        leader().stickLoop(SHARD, SICK_MS);
        scheduler.runFor(3500);
        assertThat(confirmsWithin(1000)).isTrue();
    }

    @Test
    void aLeaderStaysWhileItsLoopIsBusyButMoves() {
        found(3);
        scheduler.runFor(30_000);
        long term = term();
        for (int task = 0; task < 30; task++) {
            leader().stickLoop(SHARD, 1000);
            assertThat(confirmsWithin(2000)).isTrue();
        }

        assertThat(term()).isEqualTo(term);
        assertThat(world.nodes()).allMatch(SimulatedNode::ready);
    }

    @ParameterizedTest
    @EnumSource
    void aFollowerThatStoresOrAppliesNothingIsNotReadyUntilItHasCaughtUp(Sickness sickness) {
        found(3);
        scheduler.runFor(30_000);
        SimulatedNode sick = world.node(leader().id() % 3 + 1);
        SimulatedMember replica = world.group(SHARD).on(sick.id());
        switch (sickness) {
            case DISK_HANGS -> sick.stallDisk(20_000);
            case LOOP_STICKS -> sick.stickLoop(SHARD, 20_000);
            case GETS_NO_DATA -> world.network().silenceDataLane(leader().id(), sick.id());
            case REACHES_NOBODY ->
                world.nodes().forEach(other -> world.network().cut(sick.id(), other.id()));
        }
        writeFor(8000);
        assertThat(replica.serving()).isFalse();
        writeFor(10_000);
        assertThat(world.nodes()).filteredOn(node -> !node.ready()).containsExactly(sick);

        world.network().heal();
        writeFor(10_000);
        assertThat(replica.serving()).isTrue();
    }

    @Test
    void onlyAClockThatDiffersIsCalledWrong() {
        found(3);
        SimulatedNode node = world.node(3);
        node.crash();
        node.start();
        assertThat(scheduler.runUntil(() -> !node.report().clockAgrees(), 5000)).isFalse();

        node.skewClock(5000);
        scheduler.runFor(2000);
        assertThat(world.nodes())
                .filteredOn(each -> !each.report().clockAgrees())
                .containsExactly(node);
    }

    private void found(int nodes) {
        world = Product.worldOfLists(scheduler, nodes, NumberList::new);
        new Inspector(world).ask(SHARD, new NumberList.Add(added++, 0));
        assertThat(scheduler.runUntil(
                        () -> world.nodes().stream().allMatch(SimulatedNode::ready), Inspector.PATIENCE_MS))
                .isTrue();
        scheduler.runFor(1000);
    }

    private void silenceDataFrom(SimulatedNode sick) {
        world.nodes().stream()
                .filter(other -> other.id() != sick.id())
                .forEach(other -> world.network().silenceDataLane(sick.id(), other.id()));
    }

    private SimulatedNode leader() {
        return world.group(SHARD).leaders().getFirst().node();
    }

    private boolean leadsAny(SimulatedNode node) {
        return world.groups().stream().anyMatch(group -> group.on(node.id()).believesItLeads());
    }

    private long term() {
        return world.group(SHARD).on(1).report().orElseThrow().term();
    }

    /** Terms follow the clock, so they are counted one by one, whether they get a leader or not. */
    private void noteTerms() {
        world.nodes().forEach(node -> world.group(SHARD).on(node.id()).term().ifPresent(terms::add));
    }

    private void runUntil(BooleanSupplier condition, long timeoutMs) {
        scheduler.runUntil(
                () -> {
                    noteTerms();
                    return condition.getAsBoolean();
                },
                timeoutMs);
    }

    private void writeFor(long durationMs) {
        for (long endMs = scheduler.nowMs() + durationMs; scheduler.nowMs() < endMs; runUntil(() -> false, 300)) {
            confirmsWithin(1000);
        }
    }

    private boolean confirmsWithin(long timeoutMs) {
        CompletableFuture<?> write = world.outside().callLeader(SHARD, new NumberList.Add(added++, 0), timeoutMs);
        runUntil(write::isDone, 2 * timeoutMs);
        return write.state() == CompletableFuture.State.SUCCESS;
    }
}
