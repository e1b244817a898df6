package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.LocalMachine;
import clickledger.core.io.Format;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has a wrong address for node 2, and reaches it through node 3, over real sockets, with TLS and without. */
@Tag("slow")
class RelayTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    /** More than the sockets' buffers on the way can hold. */
    private static final int LARGE = (100 << 20) + 5;

    private static SelfSigned usual;
    private static SelfSigned other;

    @TempDir
    Path root;

    @AutoClose
    private final HeldPorts ports = new HeldPorts();

    private final List<LocalMachine> machines = new ArrayList<>();
    private final List<PeerTransport> transports = new ArrayList<>();
    private final List<Integer> listening = new ArrayList<>();
    private boolean secure;
    private int closedPort;
    private PeerTransport caller;

    @Format("test.relay-test.echo")
    record Echo(int from, byte[] bytes) implements Request<Echo> {}

    @Format("test.relay-test.pour")
    record Pour() implements Request<Outflow> {}

    @BeforeAll
    static void makeCertificates(@TempDir Path folder) throws Exception {
        usual = SelfSigned.make(folder.resolve("usual"));
        other = SelfSigned.make(folder.resolve("other"));
    }

    @AfterEach
    void stop() {
        transports.forEach(PeerTransport::close);
        machines.forEach(LocalMachine::close);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallArrivesInItsCallersNameAndIsAnswered(boolean tls) throws IOException {
        startCaller(tls);
        startCalleeAndRelay();
        byte[] bytes = randomBytes(20 << 20);

        Echo answer = echo(bytes).join();

        assertThat(answer.from()).isEqualTo(1);
        assertThat(ByteBuffer.wrap(answer.bytes()).mismatch(ByteBuffer.wrap(bytes)))
                .isEqualTo(-1);
        caller.route(2, Wiring.DIRECT, false);
        assertThat(codeOfEcho()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileIsStreamed(boolean tls) throws IOException {
        startCaller(tls);
        byte[] content = randomBytes(LARGE);
        Path file = Files.write(root.resolve("file"), content);
        startCalleeAndRelay().serve(Pour.class, (_, _) -> CompletableFuture.completedFuture(() -> file));

        ByteBuffer copy = ByteBuffer.allocate(LARGE);
        try (Inflow inflow =
                caller.stream(2, new Pour(), LARGE, PATIENCE.toMillis()).orElseThrow()) {
            while (copy.hasRemaining()) {
                copy.put(inflow.next().join());
            }
        }

        assertThat(copy.flip().mismatch(ByteBuffer.wrap(content))).isEqualTo(-1);
    }

    /** The test plays node 2, and floods a caller that reads nothing. */
    @Test
    void aRelayHoldsLittleForASideThatIsFull() throws Exception {
        startCaller(false);
        start(3, null);
        AtomicLong written = new AtomicLong();
        try (ServerSocket callee = new ServerSocket(listening.get(1), 1, LOOPBACK);
                Inflow _ =
                        caller.stream(2, new Pour(), LARGE, PATIENCE.toMillis()).orElseThrow();
                Socket tunnel = callee.accept()) {
            Thread.startVirtualThread(() -> flood(tunnel, written));
            await().atMost(PATIENCE).until(() -> written.get() > 0);
            AtomicLong seen = new AtomicLong();
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofSeconds(1))
                    .until(() -> seen.getAndSet(written.get()) == written.get());
        }

        assertThat(written.get()).isLessThan(LARGE);
    }

    /** The test plays node 2, and reads nothing from the connection that has the entries. */
    @Test
    void aCallWaitsBehindNoEntriesThoughTheirWaitCounts() throws Exception {
        startCaller(false);
        start(3, null);
        try (ServerSocket callee = new ServerSocket(listening.get(1), 1, LOOPBACK)) {
            callee.setSoTimeout((int) PATIENCE.toMillis());
            caller.send(2, new Echo(0, new byte[20 << 20]));
            try (Socket _ = callee.accept()) {
                await().atMost(PATIENCE).until(() -> caller.gauge(2).dataWaitMs() > 0);
                var _ = echo(new byte[1000]);
                try (Socket calls = callee.accept()) {
                    calls.setSoTimeout((int) PATIENCE.toMillis());
                    assertThat(calls.getInputStream().readNBytes(1000)).hasSize(1000);
                    assertThat(calls.getInputStream().available()).isLessThan(1000);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadNodeIsAsDeadAsWithoutARelay(boolean tls) throws IOException {
        startCaller(tls);
        PeerTransport callee = startCalleeAndRelay();
        CompletableFuture<Echo> heard = new CompletableFuture<>();
        callee.serve(Echo.class, (_, echo) -> {
            heard.complete(echo);
            return new CompletableFuture<>();
        });
        CompletableFuture<Refusal.Code> underWay = codeOf(caller.call(2, new Echo(0, new byte[0]), Integer.MAX_VALUE));
        assertThat(heard).succeedsWithin(PATIENCE);

        callee.close();

        assertThat(underWay).succeedsWithin(PATIENCE).isEqualTo(Refusal.Code.UNKNOWN);
        assertThat(codeOfEcho()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayGoesStraightOnWhateverItsOwnRouteIs(boolean tls) throws IOException {
        startCaller(tls);
        start(2, usual.trusting(usual));
        start(3, usual.trusting(usual)).route(2, 1, false);

        assertThat(echo(new byte[1])).succeedsWithin(PATIENCE);
    }

    @Test
    void aRelayVouchesForNobody() throws IOException {
        startCaller(true);
        start(2, other.trusting(other));
        PeerTransport relay = start(3, other.trusting(usual, other));

        assertThat(relay.call(2, new Echo(0, new byte[0]), PATIENCE.toMillis())).succeedsWithin(PATIENCE);
        assertThat(codeOfEcho()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayCarriesNothingForAMachineThatWasReplaced(boolean tls) throws IOException {
        startCaller(tls);
        start(2, usual.trusting(usual));
        List<Member> members = new ArrayList<>(membersSeenBy(3));
        members.set(0, new Member(1, members.getFirst().peerAddress(), "", "", 1));
        start(3, usual.trusting(usual), members);

        assertThat(codeOfEcho()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallUnderWayOutlivesOnlyAGentleChangeOfRoute(boolean tls) throws IOException {
        startCaller(tls);
        List<CompletableFuture<Echo>> held = List.of(new CompletableFuture<>(), new CompletableFuture<>());
        AtomicLong arrived = new AtomicLong();
        startCalleeAndRelay().serve(Echo.class, (_, _) -> held.get((int) arrived.getAndIncrement()));

        CompletableFuture<Echo> first = echo(new byte[0]);
        await().atMost(PATIENCE).until(() -> arrived.get() == 1);
        caller.route(2, 3, true);
        CompletableFuture<Echo> second = echo(new byte[0]);
        await().atMost(PATIENCE).until(() -> arrived.get() == 2);
        caller.route(2, 3, false);

        assertThat(codeOf(second)).succeedsWithin(PATIENCE).isEqualTo(Refusal.Code.UNKNOWN);
        held.getFirst().complete(new Echo(0, new byte[0]));
        assertThat(first).succeedsWithin(PATIENCE);
    }

    private static void flood(Socket socket, AtomicLong written) {
        byte[] piece = new byte[64 << 10];
        try {
            while (written.get() < LARGE) {
                socket.getOutputStream().write(piece);
                written.addAndGet(piece.length);
            }
        } catch (IOException _) {
            // The test has ended.
        }
    }

    private CompletableFuture<Echo> echo(byte[] bytes) {
        return caller.call(2, new Echo(0, bytes), 100 * PATIENCE.toMillis());
    }

    private Refusal.Code codeOfEcho() {
        return codeOf(echo(new byte[0])).join();
    }

    private static CompletableFuture<Refusal.Code> codeOf(CompletableFuture<?> call) {
        return call.handle(
                (_, failure) -> failure == null ? null : Refusal.of(failure).code());
    }

    private static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        new SplittableRandom(1).nextBytes(bytes);
        return bytes;
    }

    private void startCaller(boolean tls) throws IOException {
        secure = tls;
        listening.addAll(List.of(ports.take(), ports.take(), ports.take()));
        closedPort = ports.take();
        caller = start(1, usual.trusting(usual, other));
        caller.route(2, 3, false);
    }

    private PeerTransport startCalleeAndRelay() throws IOException {
        start(3, usual.trusting(usual));
        return start(2, usual.trusting(usual));
    }

    private List<Member> membersSeenBy(int self) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new Member(
                        id, "127.0.0.1:" + (self == 1 && id == 2 ? closedPort : listening.get(id - 1)), "", ""))
                .toList();
    }

    private PeerTransport start(int id, PeerTransport.Tls tls) throws IOException {
        return start(id, tls, membersSeenBy(id));
    }

    private PeerTransport start(int id, PeerTransport.Tls tls, List<Member> members) throws IOException {
        machines.add(new LocalMachine(root, root, root, InstantSource.system()));
        PeerTransport transport =
                new PeerTransport(id, "test", new Directory(id, 0, members), secure ? tls : null, machines.getLast());
        transports.add(transport);
        transport.serve(Echo.class, (from, echo) -> CompletableFuture.completedFuture(new Echo(from, echo.bytes())));
        transport.listen(new InetSocketAddress(LOOPBACK, listening.get(id - 1)));
        return transport;
    }
}
