package clickledger.server.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** A network thread. Under load it works in rounds, which {@link PacedIo} times. */
public final class NetworkLoop extends SingleThreadIoEventLoop {
    final Body.Spare spareBody = new Body.Spare();
    final KnownHead.Table knownHeads = new KnownHead.Table();

    private final Executor endOfRound = this::atEndOfRound;

    private NetworkLoop(IoEventLoopGroup group, Executor thread, IoHandlerFactory io) {
        super(group, thread, io);
    }

    static EventLoopGroup group(int threads, long beatMs) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory("http", true), executor -> new PacedIo(executor, beatMs)) {
            @Override
            protected IoEventLoop newChild(Executor thread, IoHandlerFactory io, Object... unused) {
                return new NetworkLoop(this, thread, io);
            }
        };
    }

    /**
     * Runs tasks on this thread once the round's requests have been read: on the next beat under load, and otherwise
     * as soon as the sockets are drained. Safe for any thread, and always the same object.
     */
    public Executor endOfRound() {
        return endOfRound;
    }

    /** A server that has stopped has closed its connections, so nobody waits for what comes later. */
    void unlessStopped(Runnable task) {
        try {
            execute(task);
        } catch (RejectedExecutionException e) {
            if (!isShuttingDown()) {
                throw e;
            }
        }
    }

    private void atEndOfRound(Runnable task) {
        if (inEventLoop()) {
            ((PacedIo) ioHandler()).atEndOfRound(() -> safeExecute(task));
        } else {
            execute(() -> atEndOfRound(task));
        }
    }
}
