package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.TokenRequests;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Heartbeats pass, and one node's data doesn't, or only slowly: to or from the others, or from its disk. */
class SickLinkTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final ShardId LEDGER = ShardId.ledger(0);

    private final Scheduler scheduler = new Scheduler(1);
    private final World world = Product.worldOfLists(scheduler, 3, NumberList::new);
    private int added;
    private SimulatedNode sick;
    private List<SimulatedNode> others;

    @BeforeEach
    void found() {
        new Inspector(world).ask(SHARD, new NumberList.Add(added++, 0));
        scheduler.runFor(30_000);
        sick = leaderOf(SHARD);
        others = world.nodes().stream().filter(node -> !node.equals(sick)).toList();
    }

    @Test
    void aLeaderStaysWhileALargeEntryIsOnItsWay() {
        long term = world.group(SHARD).on(1).report().orElseThrow().term();
        others.forEach(other -> world.network().silenceDataLane(sick.id(), other.id()));
        CompletableFuture<?> write = world.outside().callLeader(SHARD, new NumberList.Add(added++, 4 << 20), 10_000);
        scheduler.runFor(3000);
        world.network().heal();
        scheduler.runFor(2000);

        assertThat(write).isCompleted();
        assertThat(world.group(SHARD).on(1).report().orElseThrow().term()).isEqualTo(term);
    }

    @Test
    void aNodeThatCanSendNoDataIsNotReady() {
        others.forEach(other -> world.network().silenceDataLane(sick.id(), other.id()));
        writeFor(10_000, SHARD);
        assertThat(world.nodes()).filteredOn(node -> !node.ready()).containsExactly(sick);

        world.network().heal();
        writeFor(1000, SHARD);
        assertThat(world.nodes()).allMatch(SimulatedNode::ready);
    }

    /** It could go on committing, but no other node could send it a click. */
    @Test
    void aLeaderThatGetsNoDataGivesWay() {
        world.group(LEDGER).passLeadTo(world.group(LEDGER).on(others.getFirst().id()));
        world.group(ShardId.CONTROL)
                .passLeadTo(world.group(ShardId.CONTROL).on(others.getLast().id()));
        scheduler.runFor(1000);
        others.forEach(other -> world.network().silenceDataLane(other.id(), sick.id()));
        var _ = world.outside()
                .callLeader(
                        ShardId.CONTROL,
                        new TokenRequests.Create("any", Role.INGEST, null, "0".repeat(64), "test"),
                        1000);
        writeFor(4000, LEDGER);

        assertThat(leaderOf(SHARD)).isNotEqualTo(sick);
    }

    /** Nothing is written to the shard, so its replica doesn't fall behind. */
    @Test
    void aNodeWhoseReadsHangIsNotReady() {
        SimulatedNode follower = others.getFirst();
        follower.stallDisk(10_000);
        scheduler.runFor(7000);
        assertThat(world.group(SHARD).on(follower.id()).serving()).isFalse();
        assertThat(world.nodes()).filteredOn(node -> !node.ready()).containsExactly(follower);

        scheduler.runFor(5000);
        assertThat(world.nodes()).allMatch(SimulatedNode::ready);
    }

    @Test
    void aNodeKnowsThatItIsCutOffFromALeaderWhomTheOthersFollow() {
        SimulatedNode apart = others.getFirst();
        world.network().cut(apart.id(), sick.id());
        world.network().cut(sick.id(), apart.id());
        writeFor(10_000, SHARD);
        assertThat(world.nodes())
                .filteredOn(node -> node.cutOffFrom().contains(SHARD))
                .containsExactly(apart);

        world.network().heal();
        writeFor(2000, SHARD);
        assertThat(world.nodes()).allMatch(node -> node.cutOffFrom().isEmpty());
    }

    @Test
    void aShardThatHasNoLeaderAnywhereCutsNobodyOff() {
        writeFor(2000, SHARD);
        sick.crash();
        world.network().silenceDataLane(others.getFirst().id(), others.getLast().id());
        world.network().silenceDataLane(others.getLast().id(), others.getFirst().id());

        assertThat(scheduler.runUntil(
                        () -> others.stream()
                                .anyMatch(node -> !node.cutOffFrom().isEmpty()),
                        20_000))
                .isFalse();
    }

    @Test
    void aReplicaWhoseLoopSticksBeforeItServesKeepsNoLead() {
        SimulatedNode starting = others.getFirst();
        SimulatedMember replica = world.group(SHARD).on(starting.id());
        writeFor(4000, SHARD);
        starting.crash();
        writeFor(1000, SHARD);
        starting.setLateApplying(1);
        starting.start();
        scheduler.runFor(500);
        assertThat(replica.serving()).isFalse();
        starting.stickLoop(SHARD, 60_000);
        scheduler.runFor(1000);
        world.group(SHARD).passLeadTo(replica);
        scheduler.runFor(3000);

        CompletableFuture<?> write = world.outside().callLeader(SHARD, new NumberList.Add(added++, 0), 1000);
        scheduler.runFor(1000);
        assertThat(write).isCompleted();
    }

    private SimulatedNode leaderOf(ShardId shard) {
        return world.group(shard).leaders().getFirst().node();
    }

    private void writeFor(long durationMs, ShardId shard) {
        for (long endMs = scheduler.nowMs() + durationMs; scheduler.nowMs() < endMs; scheduler.runFor(300)) {
            var _ = world.outside().callLeader(shard, new NumberList.Add(added++, 0), 1000);
        }
    }
}
