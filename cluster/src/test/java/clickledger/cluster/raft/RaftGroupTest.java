package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three members with no host. Holding the lock of a member's mark stalls its log just as its disk would. */
class RaftGroupTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final List<PeerId> VOTERS = List.of(new PeerId(1, 1), new PeerId(2, 2), new PeerId(3, 3));

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Node> nodes = new ArrayList<>();
    private volatile Node leader;
    private List<Node> followers;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        for (PeerId voter : VOTERS) {
            nodes.add(new Node(voter, Files.createDirectory(root.resolve(voter.toString()))));
        }
        for (Node node : nodes) {
            node.member.start();
        }
        leader = await().until(() -> nodes.stream().filter(Node::leads).toList(), leaders -> leaders.size() == 1)
                .getFirst();
        followers = nodes.stream().filter(node -> !node.equals(leader)).toList();
        await().until(() -> nodes.stream().allMatch(node -> node.member.syncedIndex() == leader.member.commitIndex()));
    }

    @AfterEach
    void stop() throws IOException {
        for (Node node : nodes) {
            node.member.close();
            node.network.close();
            node.marks.close();
        }
        threads.shutdown();
    }

    @Test
    void anEntryIsCommittedWhicheverOneDiskStalls() {
        for (Node stalled : nodes) {
            synchronized (stalled.mark) {
                long index = propose(new byte[100]);

                await().until(() -> leader.member.commitIndex() == index);
                assertThat(stalled.member.syncedIndex()).isLessThan(index);
                await().until(stalled.member::isDiskStalled);
            }
            await().until(() -> stalled.member.syncedIndex() == leader.member.commitIndex());
        }
    }

    @Test
    void noEntryIsCommittedWhileTwoDisksStall() {
        long index;
        synchronized (leader.mark) {
            synchronized (followers.getFirst().mark) {
                index = propose(new byte[100]);

                await().until(() -> followers.getLast().member.syncedIndex() == index);
                await().during(Duration.ofMillis(500)).until(() -> leader.member.commitIndex() < index);
            }
            await().until(() -> leader.member.commitIndex() == index);
        }
    }

    @Test
    void aProposalIsNeverCopiedOnItsWayToBeApplied() {
        byte[] proposal = {1, 2, 3};
        long index = propose(proposal);

        for (Node node : nodes) {
            await().until(() -> node.member.commitIndex() == index);
            LogEntry entry = null;
            for (long next = 0; next <= index; next++) {
                entry = node.member.take(next);
            }
            assertThat(((LogEntry.Data) entry).bytes()).isSameAs(proposal);
        }
    }

    /** Ratis looks for such a newcomer only when it has had nothing to commit for a while. */
    @Test
    void aChangeWhoseNewcomerIsGoneIsGivenUpUnderLoad() {
        List<PeerId> wanted = new ArrayList<>(VOTERS);
        wanted.add(new PeerId(followers.getFirst().id.node(), 99));

        CompletableFuture<Boolean> change = leader.member.leadership().changeVoters(VOTERS, wanted);

        await().until(() -> {
            propose(new byte[100]);
            return change.isDone();
        });
        assertThat(change.join()).isFalse();
        assertThat(leader.member.voters().current()).containsExactlyInAnyOrderElementsOf(VOTERS);
    }

    private long propose(byte[] entry) {
        long index = leader.member.commitIndex() + 1;
        assertThat(leader.member.propose(leader.member.term(), 0, entry)).isTrue();
        return index;
    }

    private static ConditionFactory await() {
        return Awaitility.await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(30));
    }

    private final class Node implements Transport {
        final Map<Class<?>, BiFunction<Integer, Object, CompletableFuture<?>>> handlers = new ConcurrentHashMap<>();
        final PeerId id;
        final MarkFile marks;
        final MarkFile.Slot mark;
        final RaftNetwork network;
        final RaftMember member;

        Node(PeerId id, Path home) throws IOException {
            this.id = id;
            marks = new MarkFile(home, List.of(SHARD));
            mark = marks.slot(SHARD);
            mark.reset(new Mark(id.incarnation(), 0, -1));
            LogFolder folder = new LogFolder(home.resolve("log"), SHARD);
            network = new RaftNetwork(this, threads);
            var origin = new RaftMember.Origin(id, VOTERS, folder, folder.recover(null, mark), null, mark);
            member = new RaftMember(network, SHARD, origin, new IdleOwner());
        }

        boolean leads() {
            return member.division.getInfo().isLeaderReady();
        }

        @Override
        public int self() {
            return id.node();
        }

        @Override
        @SuppressWarnings("unchecked")
        public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
            // A busy machine must not bring a new term, which would need the stalled marks.
            if (leader != null && request instanceof RaftCall call && call.kind() == RaftCall.Kind.VOTE) {
                return new CompletableFuture<R>().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
            }
            var handler = nodes.get(node - 1).handlers.get(request.getClass());
            return CompletableFuture.completedFuture(request)
                    .thenComposeAsync(sent -> (CompletableFuture<R>) handler.apply(self(), sent), threads)
                    .orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
        }

        @Override
        public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
            handlers.put(type, (from, request) -> handler.handle(from, type.cast(request)));
        }
    }
}
