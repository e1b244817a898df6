package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.INTEGER;
import static org.awaitility.Awaitility.await;

import clickledger.core.replica.Done;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.nio.channels.Pipe;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketLoopTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final SocketLoop loop =
            (SocketLoop) SocketLoop.group("test", 1, SocketLoop::new).next();

    private record ReadySocket(Pipe pipe, Runnable onRead) implements NioIoHandle {
        @Override
        public SelectableChannel selectableChannel() {
            return pipe.source();
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            registration.submit(NioIoOps.NONE);
            onRead.run();
        }

        @Override
        public void close() throws IOException {
            pipe.source().close();
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        assertThat(loop.shutdownGracefully().await(PATIENCE.toMillis())).isTrue();
    }

    @Test
    void aFloodOfRequestsHoldsUpNoAnswerAndIsStillReadWhole() throws IOException {
        int flood = 100;
        AtomicInteger read = new AtomicInteger();
        List<Integer> readBeforeAnswer = new ArrayList<>();
        CompletableFuture<Done> allAnswered = new CompletableFuture<>();
        Runnable answer = () -> {
            readBeforeAnswer.add(read.get());
            if (readBeforeAnswer.size() == flood) {
                allAnswered.complete(Done.DONE);
            }
        };
        List<ReadySocket> sockets = new ArrayList<>();
        for (int i = 0; i < flood; i++) {
            sockets.add(new ReadySocket(readyPipe(), () -> {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                read.incrementAndGet();
                loop.execute(answer);
            }));
        }

        loop.execute(
                () -> sockets.forEach(socket -> loop.register(socket).getNow().submit(NioIoOps.READ)));

        assertThat(allAnswered).succeedsWithin(PATIENCE);
        assertThat(readBeforeAnswer.getFirst()).isLessThan(flood / 2);
    }

    @Test
    void aFavouredSocketIsReadBeforeTheRestOfAFlood() throws IOException {
        int flood = 100;
        AtomicInteger read = new AtomicInteger();
        CompletableFuture<Integer> readBefore = new CompletableFuture<>();
        ReadySocket favoured = new ReadySocket(readyPipe(), () -> readBefore.complete(read.get()));
        List<ReadySocket> sockets = new ArrayList<>();
        for (int i = 0; i < flood; i++) {
            sockets.add(new ReadySocket(readyPipe(), () -> {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                if (read.incrementAndGet() == 10) {
                    loop.register(favoured).getNow().submit(NioIoOps.READ);
                    loop.favour(favoured.selectableChannel(), true);
                }
            }));
        }

        loop.execute(
                () -> sockets.forEach(socket -> loop.register(socket).getNow().submit(NioIoOps.READ)));

        assertThat(readBefore).succeedsWithin(PATIENCE, INTEGER).isLessThan(flood / 2);
    }

    /** Until then the system keeps its descriptor. */
    @Test
    void aFavouredSocketThatClosesLeavesEverySelector() throws IOException {
        ReadySocket socket = new ReadySocket(readyPipe(), () -> {});
        IoRegistration registration = loop.submit(() -> {
                    IoRegistration made = loop.register(socket).getNow();
                    loop.favour(socket.selectableChannel(), true);
                    return made;
                })
                .syncUninterruptibly()
                .getNow();

        socket.close();
        loop.execute(registration::cancel);

        await().atMost(PATIENCE).until(() -> !socket.selectableChannel().isRegistered());
    }

    private static Pipe readyPipe() throws IOException {
        Pipe pipe = Pipe.open();
        pipe.source().configureBlocking(false);
        pipe.sink().close();
        return pipe;
    }
}
