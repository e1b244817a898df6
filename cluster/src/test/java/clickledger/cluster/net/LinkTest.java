package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.SharedBuffer;
import clickledger.cluster.machine.SocketLoop;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One link to a real node's port, through a proxy. */
@Tag("slow")
class LinkTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final LocalMachine machine =
            new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system());
    private final List<Member> members = List.of(new Member(1, "", "", ""), new Member(2, "", "", ""));
    private final PeerTransport callee = new PeerTransport(2, "test", new Directory(2, 0, members), null, machine);
    private final List<Socket> accepted = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Done> noted = new CompletableFuture<>();
    private ServerSocket proxy;

    @AutoClose
    private final HeldPorts ports = new HeldPorts();

    /** So many of the first connections pass nothing more. */
    private volatile int silent;

    private volatile long pauseMs;

    @Format("test.link-test.note")
    record Note(String text) implements Request<Done> {}

    @Format("test.link-test.echo")
    record Echo(String text, long afterMs) implements Request<Echo> {}

    @Format("test.link-test.load")
    record Load(int number, byte[] bytes) implements Request<Done> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("test.link-test.ping")
    record Ping(Lane lane) implements Request<Done> {}

    @BeforeEach
    void start() throws IOException {
        int port = ports.take();
        callee.listen(new InetSocketAddress(LOOPBACK, port));
        callee.serve(Note.class, (_, note) -> {
            if (note.text().equals("last")) {
                noted.complete(Done.DONE);
            }
            return CompletableFuture.completedFuture(Done.DONE);
        });
        callee.serve(
                Echo.class,
                (_, echo) ->
                        new CompletableFuture<Echo>().completeOnTimeout(echo, echo.afterMs(), TimeUnit.MILLISECONDS));
        proxy = new ServerSocket(0, 10, LOOPBACK);
        Thread.startVirtualThread(() -> forwardTo(port));
    }

    @AfterEach
    void stop() throws IOException {
        proxy.close();
        machine.close();
    }

    @Test
    void aSilentConnectionIsReplacedThoughNobodyAwaitsAnAnswer() {
        Link link = link(Runnable::run);
        // On a busy machine the first connection may itself stand for long enough to be replaced.
        Awaitility.await()
                .atMost(PATIENCE)
                .untilAsserted(() -> assertThat(link.call(new Note("first"), PATIENCE.toMillis()))
                        .succeedsWithin(PATIENCE));
        silent = accepted.size();

        Awaitility.await().atMost(PATIENCE).until(() -> {
            link.send(new Note("last"));
            return noted.isDone();
        });
    }

    @Test
    void aCallOnASilentConnectionFailsLongBeforeItsTimeout() {
        silent = 1;
        Link link = link(Runnable::run);

        assertThat(codeOf(link.call(new Note("first"), 100 * PATIENCE.toMillis())))
                .succeedsWithin(PATIENCE)
                .isEqualTo(Refusal.Code.UNKNOWN);
        assertThat(link.call(new Note("last"), PATIENCE.toMillis())).succeedsWithin(PATIENCE);
    }

    @Test
    void aLinkIsSilentWhileItsNewConnectionsAreAndRecoversUnused() {
        silent = Integer.MAX_VALUE;
        Link link = link(Runnable::run);
        link.send(new Note("first"));
        Awaitility.await().atMost(PATIENCE).until(link::isSilent);
        assertThat(accepted).hasSizeGreaterThan(1);

        silent = accepted.size();
        Awaitility.await().atMost(PATIENCE).until(() -> !link.isSilent());
    }

    /** Either alone takes longer than a silent connection is given. */
    @Test
    void aSlowConnectionAndASlowAnswerAreLeftToFinish() {
        pauseMs = 15;
        Link link = link(Runnable::run);

        assertThat(link.call(new Note("x".repeat(4 << 20)), PATIENCE.toMillis()))
                .succeedsWithin(PATIENCE);
        assertThat(link.call(new Echo("", 3500), PATIENCE.toMillis())).succeedsWithin(PATIENCE);
        assertThat(accepted).hasSize(1);
    }

    @Test
    void bulkRequestsLeaveTheOtherLanesLoopsAndKeepTheirOrder() {
        List<Integer> onBulkThread = new CopyOnWriteArrayList<>();
        callee.serve(Load.class, (_, load) -> {
            if (machine.threadOf(Request.Lane.BULK).orElseThrow().inEventLoop()) {
                onBulkThread.add(load.number());
            }
            return CompletableFuture.completedFuture(Done.DONE);
        });
        List<Integer> numbers = IntStream.range(0, 200).boxed().toList();
        for (int connection = 0; connection < 10; connection++) {
            onBulkThread.clear();
            Link link = link(Runnable::run);

            CompletableFuture<?>[] calls = numbers.stream()
                    .map(number -> link.call(new Load(number, new byte[20 * number]), PATIENCE.toMillis()))
                    .toArray(CompletableFuture<?>[]::new);

            assertThat(CompletableFuture.allOf(calls)).succeedsWithin(PATIENCE);
            assertThat(onBulkThread).isEqualTo(numbers);
        }
    }

    /** Connections are accepted by the loops in turn, of which there are up to four. */
    @ParameterizedTest
    @EnumSource(names = {"URGENT", "PROBE"})
    void heartbeatsAndProbesAreReadOnTheNodesLoop(Request.Lane lane) {
        List<Boolean> onTheNodesLoop = new CopyOnWriteArrayList<>();
        callee.serve(Ping.class, (_, _) -> {
            onTheNodesLoop.add(machine.threadOf(lane).orElseThrow().inEventLoop());
            return CompletableFuture.completedFuture(Done.DONE);
        });

        for (int connection = 0; connection < 4; connection++) {
            assertThat(link(Runnable::run).call(new Ping(lane), PATIENCE.toMillis()))
                    .succeedsWithin(PATIENCE);
        }

        assertThat(onTheNodesLoop).hasSize(4).containsOnly(true);
    }

    /** Two loops that read into one buffer damage each other's messages. */
    @Test
    void aMovedConnectionReadsIntoItsNewLoopsBuffer() {
        SharedBuffer own = ((SocketLoop) machine.threadOf(Request.Lane.BULK).orElseThrow()).readBuffer();
        ByteBuf shared = own.take(ByteBufAllocator.DEFAULT, 1);
        shared.release();
        List<Boolean> wasInUse = new CopyOnWriteArrayList<>();
        callee.serve(Load.class, (_, _) -> {
            wasInUse.add(shared.refCnt() > 1);
            return CompletableFuture.completedFuture(Done.DONE);
        });
        Link link = link(Runnable::run);

        for (int number = 0; number < 2; number++) {
            assertThat(link.call(new Load(number, new byte[0]), PATIENCE.toMillis()))
                    .succeedsWithin(PATIENCE);
        }

        assertThat(wasInUse).endsWith(true);
    }

    @Test
    void aLongAnswerThatNoThreadDecodesTimesOut() {
        Link link = link(_ -> {});

        assertThat(codeOf(link.call(new Echo("x".repeat(64 << 10), 0), 2000)))
                .succeedsWithin(PATIENCE)
                .isEqualTo(Refusal.Code.UNKNOWN);
    }

    private static CompletableFuture<Refusal.Code> codeOf(CompletableFuture<?> call) {
        return call.handle((_, failure) -> Refusal.of(failure).code());
    }

    private Link link(Executor decoders) {
        return new Link(
                machine.peerThreads().next(),
                new Directory(1, 0, members).hello("test", 2),
                () -> CompletableFuture.completedFuture(new Dialer(
                        (InetSocketAddress) proxy.getLocalSocketAddress(),
                        List.of(),
                        null,
                        new DefaultChannelGroup(machine.peerThreads().next()))),
                decoders);
    }

    private void forwardTo(int port) {
        try {
            while (true) {
                Socket near = proxy.accept();
                Socket far = new Socket(LOOPBACK, port);
                accepted.add(near);
                int number = accepted.size();
                Thread.startVirtualThread(() -> pump(near, far, number));
                Thread.startVirtualThread(() -> pump(far, near, number));
            }
        } catch (IOException _) {
            // The test has ended.
        }
    }

    private void pump(Socket from, Socket to, int number) {
        byte[] buffer = new byte[16 << 10];
        try (from;
                to) {
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                if (number > silent) {
                    to.getOutputStream().write(buffer, 0, length);
                }
                Thread.sleep(pauseMs);
            }
        } catch (IOException | InterruptedException _) {
            // The connection has ended.
        }
    }
}
