package clickledger.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.cluster.net.Duty;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads, node 2 computes and node 3 only stores. Messages take no time. */
class LateFollowersTest {
    private static final List<MemberId> VOTERS = List.of(new MemberId(1, 1), new MemberId(2, 2), new MemberId(3, 3));
    private static final long HEARTBEAT_MS = RaftNetwork.HEARTBEAT_TICKS * RaftNetwork.TICK_MS;
    private static final long GAP_MS = 5;
    private static final long SYNC_MS = 1;
    private static final long PATIENCE_MS = SYNC_MS + LateFollowers.SLACK_MS;

    private final ManualNodeLoop loop = new ManualNodeLoop();
    private final List<TestMember> group = new ArrayList<>();
    private TestMember leader;
    private TestMember computing;
    private TestMember storing;
    private int storingSyncs;

    @BeforeEach
    void electAndWriteForAWhile() throws IOException {
        for (MemberId voter : VOTERS) {
            group.add(new TestMember(voter, VOTERS, loop, group));
        }
        leader = group.get(0);
        computing = group.get(1);
        storing = group.get(2);
        storing.afterSync = () -> storingSyncs++;
        leader.raft.leadership().setDuties(node -> node == 3 ? Duty.STORING : Duty.COMPUTING);
        loop.runUntil(() -> leader.raft.status().leading());
        waitsOf(50);
        storingSyncs = 0;
    }

    @Test
    void aStoringFollowerSyncsOnceAHeartbeatAndMissesNothing() {
        assertThat(waitsOf(120)).containsOnly(SYNC_MS);
        assertThat(storingSyncs).isEqualTo(120 * (SYNC_MS + GAP_MS) / HEARTBEAT_MS);

        loop.runFor(2 * HEARTBEAT_MS);
        assertThat(storing.commands).hasSize(170).containsExactlyElementsOf(leader.commands);
    }

    @Test
    void aStalledDiskDelaysOneWriteByTheSlackAndNoOther() {
        for (TestMember stalled : List.of(computing, leader)) {
            stalled.stallDisk();
            List<Long> waits = waitsOf(100);
            assertThat(waits.getFirst()).isBetween(SYNC_MS + 1, PATIENCE_MS + SYNC_MS);
            assertThat(waits.subList(1, 100)).containsOnly(SYNC_MS);

            stalled.resumeDisk();
            waitsOf(44);
        }
    }

    @Test
    void aReadWaitsOnlyTheSlackForAFollowerThatHasDied() {
        computing.notVouchedForBy.add(1);
        CompletableFuture<Long> read = leader.raft.leadership().readIndex(1);

        loop.runFor(PATIENCE_MS - 1);
        assertThat(read).isNotDone();
        loop.runFor(1);
        assertThat(read).isCompletedWithValue(leader.appliedIndex());
    }

    @Test
    void aFollowerThatComputesAgainGetsEachEntryAtOnce() {
        leader.raft.leadership().setDuties(_ -> Duty.COMPUTING);
        loop.runFor(HEARTBEAT_MS);
        storingSyncs = 0;

        waitsOf(100);
        assertThat(storingSyncs).isEqualTo(100);
    }

    @Test
    void theLeadPassesToALateFollowerWithoutWaitingForAHeartbeat() {
        leader.raft.leadership().transfer(VOTERS.getLast());
        loop.runFor(6 * SYNC_MS);

        assertThat(storing.raft.status().leading()).isTrue();
    }

    /** How long each of that many writes took. */
    private List<Long> waitsOf(int writes) {
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < writes; i++) {
            long startMs = loop.elapsedMs();
            leader.raft.leadership().propose(1, new LogPayload(new byte[] {(byte) i}), () -> {
                throw new AssertionError("refused");
            });
            loop.runUntil(() -> leader.appliedIndex() == leader.raft.log().lastIndex());
            waits.add(loop.elapsedMs() - startMs);
            loop.runFor(GAP_MS);
        }
        return waits;
    }
}
