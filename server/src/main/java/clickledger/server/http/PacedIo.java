package clickledger.server.http;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a network thread reads its sockets. Waking it costs more than a request of 100 clicks does. So while
 * every round has work to send on, the thread doesn't wait on its sockets: it sleeps, and reads what has piled up.
 * Rounds then end on beats of the wall clock, which makes all threads of all nodes send at the same moment. A wrong
 * clock costs only that. After an empty round the thread waits on its sockets again, and a request is served at once.
 */
final class PacedIo implements IoHandler {
    /** A busy thread reads more often, so that about this much is left to do on the beat. */
    private static final long WORK_PER_WAKE_NS = TimeUnit.MICROSECONDS.toNanos(700);

    /** It may block, but for no time: only on that path does Netty forget an old wake-up. */
    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return true;
        }

        @Override
        public long delayNanos(long nowNs) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final IoHandler sockets;
    private final long beatNs;
    private List<Runnable> endOfRound = new ArrayList<>();
    private long roundEndNs;
    private long readingNs;
    private long pauseNs;

    /** The thread, while it is paced. It sets this before it looks for tasks, so that it misses no wake-up. */
    private volatile @Nullable Thread paced;

    PacedIo(ThreadAwareExecutor executor, long beatMs) {
        sockets = NioIoHandler.newFactory().newHandler(executor);
        beatNs = TimeUnit.MILLISECONDS.toNanos(beatMs);
    }

    void atEndOfRound(Runnable task) {
        endOfRound.add(task);
    }

    @Override
    public int run(IoHandlerContext context) {
        if (paced == null) {
            int handled = sockets.run(endOfRound.isEmpty() ? context : WITHOUT_WAITING);
            endRound();
            return handled;
        }
        long nowNs = System.nanoTime();
        if (context.canBlock()) {
            LockSupport.parkNanos(Math.min(Math.min(pauseNs, roundEndNs - nowNs), context.delayNanos(nowNs)));
            nowNs = System.nanoTime();
        }
        int handled = sockets.run(WITHOUT_WAITING);
        long doneNs = System.nanoTime();
        readingNs += doneNs - nowNs;
        if (doneNs - roundEndNs >= 0) {
            endRound();
        }
        return handled;
    }

    private void endRound() {
        pauseNs = beatNs / (1 + readingNs / WORK_PER_WAKE_NS);
        readingNs = 0;
        if (endOfRound.isEmpty()) {
            paced = null;
            return;
        }
        paced = Thread.currentThread();
        roundEndNs = System.nanoTime() + untilBeatNs();
        List<Runnable> tasks = endOfRound;
        endOfRound = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }

    /** Skips a beat that is very near, since a round so short would be empty under any load. */
    private long untilBeatNs() {
        long leftNs = beatNs - ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) % beatNs;
        return leftNs < beatNs / 4 ? leftNs + beatNs : leftNs;
    }

    @Override
    public void wakeup() {
        Thread sleeper = paced;
        if (sleeper == null) {
            sockets.wakeup();
        } else {
            LockSupport.unpark(sleeper);
        }
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }
}
