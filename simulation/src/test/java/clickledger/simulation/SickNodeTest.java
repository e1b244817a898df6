package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Member;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that answers heartbeats and is of no use costs about what a dead one does, and doesn't pass for sound. */
class SickNodeTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final long SICK_MS = 60_000;

    private final Scheduler scheduler = new Scheduler(1);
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
        Node sick = leader();
        sick.stallDisk(SICK_MS);
        scheduler.runFor(3000);

        assertThat(leader()).isNotEqualTo(sick);
    }

    @Test
    void aNodeThatFailsAsALeaderGetsTheLeadEverMoreRarely() {
        found(3);
        scheduler.runFor(30_000);
        silenceDataFrom(leader());
        int before = world.group(SHARD).termsWithALeader();
        writeFor(600_000);

        // Without the growing wait there are two elections every 27 s.
        assertThat(world.group(SHARD).termsWithALeader() - before).isBetween(3, 20);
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
        assertThat(world.nodes()).allMatch(Node::ready);
    }

    @ParameterizedTest
    @EnumSource
    void aFollowerThatStoresOrAppliesNothingIsNotReadyUntilItHasCaughtUp(Sickness sickness) {
        found(3);
        scheduler.runFor(30_000);
        Node sick = world.node(leader().id() % 3 + 1);
        Member replica = world.group(SHARD).on(sick.id());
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
        Node node = world.node(3);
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
        assertThat(scheduler.runUntil(() -> world.nodes().stream().allMatch(Node::ready), Inspector.PATIENCE_MS))
                .isTrue();
        scheduler.runFor(1000);
    }

    private void silenceDataFrom(Node sick) {
        world.nodes().stream()
                .filter(other -> other.id() != sick.id())
                .forEach(other -> world.network().silenceDataLane(sick.id(), other.id()));
    }

    private Node leader() {
        return world.group(SHARD).leaders().getFirst().node();
    }

    private long term() {
        return world.group(SHARD).on(1).report().orElseThrow().term();
    }

    private void writeFor(long durationMs) {
        for (long endMs = scheduler.nowMs() + durationMs; scheduler.nowMs() < endMs; scheduler.runFor(300)) {
            confirmsWithin(1000);
        }
    }

    private boolean confirmsWithin(long timeoutMs) {
        CompletableFuture<?> write = world.outside().callLeader(SHARD, new NumberList.Add(added++, 0), timeoutMs);
        scheduler.runUntil(write::isDone, 2 * timeoutMs);
        return write.state() == CompletableFuture.State.SUCCESS;
    }
}
