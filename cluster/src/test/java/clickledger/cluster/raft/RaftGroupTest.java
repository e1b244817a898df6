package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.PeerId;
import clickledger.core.replica.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three members, and a leader that stays. */
class RaftGroupTest {
    private static final List<PeerId> VOTERS = List.of(new PeerId(1, 1), new PeerId(2, 2), new PeerId(3, 3));

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<TestMember> nodes = new ArrayList<>();
    private volatile TestMember leader;
    private List<TestMember> followers;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        for (PeerId voter : VOTERS) {
            nodes.add(new TestMember(voter, VOTERS, root, this::send, threads));
        }
        for (TestMember node : nodes) {
            node.start(new IdleOwner());
        }
        leader = await().until(
                        () -> nodes.stream()
                                .filter(node -> node.raft.division.getInfo().isLeaderReady())
                                .toList(),
                        leaders -> leaders.size() == 1)
                .getFirst();
        followers = nodes.stream().filter(node -> !node.equals(leader)).toList();
        await().until(() -> nodes.stream().allMatch(node -> node.raft.syncedIndex() == leader.raft.commitIndex()));
    }

    @AfterEach
    void stop() throws IOException {
        for (TestMember node : nodes) {
            node.close();
        }
        threads.shutdown();
    }

    @Test
    void anEntryIsCommittedWhicheverOneDiskStalls() {
        for (TestMember stalled : nodes) {
            synchronized (stalled.mark) {
                long index = propose(new byte[100]);

                await().until(() -> leader.raft.commitIndex() == index);
                assertThat(stalled.raft.syncedIndex()).isLessThan(index);
                await().until(stalled.raft::isDiskStalled);
            }
            await().until(() -> stalled.raft.syncedIndex() == leader.raft.commitIndex());
        }
    }

    @Test
    void noEntryIsCommittedWhileTwoDisksStall() {
        long index;
        synchronized (leader.mark) {
            synchronized (followers.getFirst().mark) {
                index = propose(new byte[100]);

                await().until(() -> followers.getLast().raft.syncedIndex() == index);
                await().during(Duration.ofMillis(500)).until(() -> leader.raft.commitIndex() < index);
            }
            await().until(() -> leader.raft.commitIndex() == index);
        }
    }

    @Test
    void aProposalIsNeverCopiedOnItsWayToBeApplied() {
        byte[] proposal = {1, 2, 3};
        long index = propose(proposal);

        for (TestMember node : nodes) {
            await().until(() -> node.raft.commitIndex() == index);
            LogEntry entry = null;
            for (long next = 0; next <= index; next++) {
                entry = node.raft.take(next);
            }
            assertThat(((LogEntry.Data) entry).bytes()).isSameAs(proposal);
        }
    }

    /** Ratis looks for such a newcomer only when it has had nothing to commit for a while. */
    @Test
    void aChangeWhoseNewcomerIsGoneIsGivenUpUnderLoad() {
        List<PeerId> wanted = new ArrayList<>(VOTERS);
        wanted.add(new PeerId(followers.getFirst().id.node(), 99));

        CompletableFuture<Boolean> change = leader.raft.leadership().changeVoters(VOTERS, wanted);

        await().until(() -> {
            propose(new byte[100]);
            return change.isDone();
        });
        assertThat(change.join()).isFalse();
        assertThat(leader.raft.voters().current()).containsExactlyInAnyOrderElementsOf(VOTERS);
    }

    private long propose(byte[] entry) {
        long index = leader.raft.commitIndex() + 1;
        assertThat(leader.raft.propose(leader.raft.term(), 0, entry)).isTrue();
        return index;
    }

    private static ConditionFactory await() {
        return Awaitility.await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(30));
    }

    private CompletableFuture<?> send(int fromNode, int toNode, Request<?> request) {
        // A busy machine must not bring a new term, which would need the stalled marks.
        if (leader != null && request instanceof RaftCall call && call.kind() == RaftCall.Kind.VOTE) {
            return new CompletableFuture<>();
        }
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(sent -> nodes.get(toNode - 1).receive(fromNode, sent), threads);
    }
}
