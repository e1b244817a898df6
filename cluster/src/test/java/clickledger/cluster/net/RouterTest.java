package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.time.NodeClock;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.Format;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RouterTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final long PATIENT_MS = 30_000;

    /** A connection that is closed while it opens gives the second. */
    private static final Set<String> STALLS = Set.of("node 2 closed the connection", "node 2 cannot be reached");

    @AutoClose
    private final HeldPorts ports = new HeldPorts();

    private final List<Member> members = new ArrayList<>();
    private final List<TestNode> nodes = new ArrayList<>();

    @Format("test.router-test.ask")
    record Ask() implements Request<Answer> {}

    @Format("test.router-test.answer")
    record Answer(int node) {}

    @Format("test.router-test.read-page")
    record ReadPage() implements Request<Page> {}

    @Format("test.router-test.page")
    record Page(List<Answer> rows) {}

    @BeforeEach
    void start() throws IOException {
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int id = 1; id <= 3; id++) {
            int port = ports.take();
            addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            members.add(new Member(id, "127.0.0.1:" + port, "", ""));
        }
        for (int id = 1; id <= 3; id++) {
            nodes.add(new TestNode(id));
            nodes.getLast().transport.listen(addresses.get(id - 1));
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.machine.close());
    }

    @Test
    void aSlowNameServerHoldsUpNoThreadThatRaftNeeds() {
        nodes.get(1).transport.serve(Ask.class, (_, _) -> CompletableFuture.completedFuture(new Answer(2)));
        Member named = new Member(2, members.get(1).peerAddress().replace("127.0.0.1", SlowNames.NAME), "", "");
        LocalMachine machine = nodes.getFirst().machine;
        Directory directory = new Directory(1, 0, List.of(members.getFirst(), named));
        try (PeerTransport transport = new PeerTransport(1, "test", directory, null, machine)) {
            CompletableFuture<Answer> answer = despiteStalls(() -> transport.call(2, new Ask(), 2 * PATIENT_MS));
            try {
                assertThat(SlowNames.ASKED).succeedsWithin(Duration.ofMillis(PATIENT_MS));
                machine.peerThreads()
                        .forEach(thread ->
                                assertThat(thread.submit(() -> {})).succeedsWithin(Duration.ofMillis(PATIENT_MS)));
            } finally {
                SlowNames.ANSWER.complete(InetAddress.getLoopbackAddress());
            }
            assertThat(answer).succeedsWithin(Duration.ofMillis(2 * PATIENT_MS)).isEqualTo(new Answer(2));
        }
    }

    @Test
    void leavesAHungLeaderOnceAnotherIsElected() {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        nodes.get(1).lead(1, () -> {
            asked.complete(null);
            return new CompletableFuture<>();
        });
        var answer = nodes.getFirst().router.callLeader(SHARD, new Ask(), PATIENT_MS);
        assertThat(asked).succeedsWithin(Duration.ofMillis(PATIENT_MS));
        nodes.get(2).lead(2, () -> CompletableFuture.completedFuture(new Answer(3)));
        assertThat(answer.join()).isEqualTo(new Answer(3));
    }

    @Test
    void aPatientCallAwaitsASlowLeaderButNotAMissingOne() {
        Router router = nodes.getFirst().router;
        assertThat(router.callLeader(SHARD, new Ask(), 50, 10 * PATIENT_MS).exceptionally(_ -> null))
                .succeedsWithin(Duration.ofMillis(PATIENT_MS))
                .isNull();

        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Answer> slow = new CompletableFuture<>();
        nodes.getFirst().lead(1, () -> {
            asked.complete(null);
            return slow;
        });
        var _ = router.callLeader(SHARD, new Ask(), PATIENT_MS);
        assertThat(asked).succeedsWithin(Duration.ofMillis(PATIENT_MS));
        var patient = router.callLeader(SHARD, new Ask(), 50, 10 * PATIENT_MS);
        assertThat(router.callLeader(SHARD, new Ask(), 100)
                        .exceptionally(_ -> null)
                        .join())
                .isNull();

        slow.complete(new Answer(1));
        assertThat(patient.join()).isEqualTo(new Answer(1));
    }

    /** The first try gets its stamp when it arrives, and by then the click may be valid. */
    @Test
    void aClickIsNotRejectedAsInTheFutureWhileAnEarlierTryMayYetCountIt() {
        Attempt click = new Attempt("c", 1, 1, ClickRules.MAX_AHEAD_MS + 1, 5, null);
        CompletableFuture<Void> asked = new CompletableFuture<>();
        nodes.get(1).lead(1, () -> {
            asked.complete(null);
            return new CompletableFuture<>();
        });
        var answer = nodes.getFirst()
                .router
                .callLeader(SHARD, new StoreAttempts(AttemptRows.pack(List.of(click)), 1), PATIENT_MS);
        assertThat(asked).succeedsWithin(Duration.ofMillis(PATIENT_MS));

        Stored rejection = new Stored(0, new byte[] {ItemStatus.IN_FUTURE.code()});
        nodes.get(2).lead(2, () -> CompletableFuture.completedFuture(rejection));

        assertThat(answer.join().status(0))
                .as("a click whose first try is still under way")
                .isNotEqualTo(ItemStatus.IN_FUTURE);
    }

    @Test
    void aRejectionStandsOnceNoTryOfItsCallCanHaveBeenStored() {
        CompletableFuture<?> rejection =
                CompletableFuture.completedFuture(new Stored(0, new byte[] {ItemStatus.IN_FUTURE.code()}));
        List<CompletableFuture<?>> answers = new ArrayList<>(List.of(
                CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "no")),
                rejection,
                CompletableFuture.failedFuture(new Refusal(Refusal.Code.NOT_LEADER, "no")),
                rejection));
        nodes.getFirst().lead(1, answers::removeFirst);
        Supplier<ItemStatus> send = () -> nodes.getFirst()
                .router
                .callLeader(SHARD, new StoreAttempts(new byte[0], 1), PATIENT_MS)
                .join()
                .status(0);

        assertThat(send.get()).isEqualTo(ItemStatus.EARLY);
        assertThat(send.get()).as("the sender's own repeat").isEqualTo(ItemStatus.IN_FUTURE);
    }

    @Test
    void saysUnavailableOnlyIfNoTryCanHaveBeenStored() {
        assertThat(refusal(nodes.getFirst().router.callLeader(SHARD, new Ask(), 100)))
                .isEqualTo(Refusal.Code.UNAVAILABLE);
        List<Refusal.Code> codes = new ArrayList<>(List.of(Refusal.Code.UNKNOWN, Refusal.Code.OVERLOADED));
        nodes.get(1).lead(1, () -> CompletableFuture.failedFuture(new Refusal(codes.removeFirst(), "no")));
        assertThat(refusal(nodes.getFirst().router.callLeader(SHARD, new Ask(), PATIENT_MS)))
                .isEqualTo(Refusal.Code.UNKNOWN);
        assertThat(codes).isEmpty();
    }

    @Test
    void aNodeDoesNotAnswerForAnotherCluster() {
        nodes.get(1).transport.serve(Ask.class, (_, _) -> CompletableFuture.completedFuture(new Answer(2)));
        assertThat(despiteStalls(() -> nodes.getFirst().router.callNode(2, new Ask(), PATIENT_MS)))
                .succeedsWithin(Duration.ofMillis(PATIENT_MS))
                .isEqualTo(new Answer(2));
        try (PeerTransport stranger =
                new PeerTransport(1, "other", new Directory(1, 0, members), null, nodes.getFirst().machine)) {
            assertThat(refusal(stranger.call(2, new Ask(), PATIENT_MS))).isEqualTo(Refusal.Code.UNKNOWN);
        }
    }

    @Test
    void workOnALongAnswerDoesNotHoldUpOthers() {
        CompletableFuture<Page> page = new CompletableFuture<>();
        nodes.get(1).transport.serve(ReadPage.class, (_, _) -> page);
        nodes.get(1).transport.serve(Ask.class, (_, _) -> CompletableFuture.completedFuture(new Answer(2)));
        Router router = nodes.getFirst().router;
        var meanwhile = despiteStalls(() -> router.callNode(2, new ReadPage(), PATIENT_MS))
                .thenApply(_ -> despiteStalls(() -> router.callNode(2, new Ask(), PATIENT_MS))
                        .join());

        page.complete(new Page(Collections.nCopies(10_000, new Answer(2))));

        assertThat(meanwhile).succeedsWithin(Duration.ofMillis(PATIENT_MS)).isEqualTo(new Answer(2));
    }

    /** A connection is closed by design when either end stalls for 2 s, as on a busy machine, and its caller asks again. */
    private static <R> CompletableFuture<R> despiteStalls(Supplier<CompletableFuture<R>> call) {
        return call.get()
                .exceptionallyCompose(
                        failure -> STALLS.contains(Refusal.of(failure).getMessage())
                                ? despiteStalls(call)
                                : CompletableFuture.failedFuture(failure));
    }

    private static Refusal.Code refusal(CompletableFuture<?> answer) {
        return answer.handle((_, failure) -> Refusal.of(failure).code()).join();
    }

    private final class TestNode implements ReplicaHost {
        final LocalMachine machine =
                new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system());
        final PeerTransport transport;
        final Peers peers;
        final Router router;
        volatile long term;
        volatile Supplier<CompletableFuture<?>> answers;

        TestNode(int id) {
            Directory directory = new Directory(id, 0, members);
            transport = new PeerTransport(id, "test", directory, null, machine);
            peers = new Peers(
                    transport,
                    directory,
                    new NodeClock(
                            new NodeClock.Surroundings(
                                    transport.self(),
                                    false,
                                    System::currentTimeMillis,
                                    Elapsed::nowMs,
                                    () -> directory.members().size(),
                                    agreeing -> agreeing.size()
                                            > directory.members().size() / 2,
                                    _ -> false,
                                    _ -> {}),
                            null),
                    machine);
            router = new Router(transport, peers, machine.loop());
        }

        void lead(long newTerm, Supplier<CompletableFuture<?>> newAnswers) {
            answers = newAnswers;
            term = newTerm;
            router.attach(this);
        }

        @Override
        public CompletableFuture<?> handle(ShardId shard, Request<?> request) {
            return answers.get();
        }

        @Override
        public List<ReplicaReport> reports() {
            return List.of(new ReplicaReport(SHARD, true, true, term, 0, List.of(1, 2, 3)));
        }

        @Override
        public Path file(ShardId shard, String name) {
            return Path.of(name);
        }

        @Override
        public void reportDamage(ShardId shard, String name) {}

        @Override
        public CompletableFuture<?> handOverLeadership() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<?> stop() {
            return CompletableFuture.completedFuture(null);
        }
    }
}
