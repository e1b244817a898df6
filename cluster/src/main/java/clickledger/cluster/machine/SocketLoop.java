package clickledger.cluster.machine;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.nio.NioIoHandle;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.SelectableChannel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop for Netty's channels that is a lock rather than a thread. One thread at a time takes a <em>turn</em>: it serves
 * the sockets that are ready, runs the tasks, and lets what they wrote leave together. The loop's own thread waits for the sockets and
 * timers. While turns are brief, a {@link LoopThread} that brings a task takes the turn itself, so no task may wait.
 */
public class SocketLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    private static final Logger LOG = LoggerFactory.getLogger(SocketLoop.class);

    /** Sockets and tasks each get this much of a turn, so a flood of requests holds up no answers. */
    private static final long SLICE_NS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Bounds the wait of a task whose thread meant to run it, and then hung. */
    private static final long LONGEST_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A large entry or a file's chunk leaves in one write, and so wakes its reader once. */
    private static final int WRITE_BYTES = 512 << 10;

    /** Of the loop's own thread. */
    private enum State {
        AWAKE,
        /** It must take another turn before it sleeps. */
        CALLED,
        SELECTING,
        PARKED
    }

    private final String name;
    private final Sockets sockets = new Sockets(this::wake);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ReentrantLock turn = new ReentrantLock();
    private final AtomicReference<State> state = new AtomicReference<>(State.AWAKE);
    private final Brevity brevity = new Brevity();
    private final Promise<Void> terminated = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
    private volatile @Nullable Thread own;
    private volatile @Nullable CoreWaits coreWaits;
    private volatile @Nullable Thread holder;
    private volatile @Nullable Guests guests;
    private volatile boolean polled;
    private volatile boolean closing;

    // By the ticker. Each side writes one and then reads the other, so no new timer is slept through.
    private volatile long nextTimerNs;
    private volatile long sleepsUntilNs = Long.MIN_VALUE;

    // Guarded by the turn.
    private final Queue<Runnable> atEndOfTurn = new ArrayDeque<>();
    private final SharedBuffer readBuffer = new SharedBuffer(SharedBuffer.BYTES);
    private final SharedBuffer writeBuffer = new SharedBuffer(WRITE_BYTES);
    private boolean ownThreadSelects;

    /** Only {@link #group} starts it. */
    public SocketLoop(EventLoopGroup group, String name) {
        super(group);
        this.name = name;
    }

    /** Starts that many loops, which {@code create} makes from their group and name. */
    public static EventLoopGroup group(String name, int count, BiFunction<EventLoopGroup, String, SocketLoop> create) {
        AtomicInteger numbers = new AtomicInteger();
        return new MultithreadEventLoopGroup(count, (Executor) Runnable::run) {
            @Override
            protected EventLoop newChild(Executor unused, Object... none) {
                SocketLoop loop = create.apply(this, name + "-" + numbers.getAndIncrement());
                loop.startThread();
                return loop;
            }
        };
    }

    @Override
    public final void execute(Runnable task) {
        if (isTerminated()) {
            throw new RejectedExecutionException(name + " has stopped");
        }
        tasks.add(task);
        if (!inEventLoop() && !((isOwnThread() || brevity.isBrief()) && LoopThread.takesOn(this))) {
            wake();
        }
    }

    /** Runs the task once the turn's other tasks have, so that it can send what all of them wrote. For any thread. */
    public final void atEndOfTurn(Runnable task) {
        if (inEventLoop()) {
            atEndOfTurn.add(task);
        } else {
            execute(() -> atEndOfTurn.add(task));
        }
    }

    /** While it is polled, its thread doesn't wait on the sockets, and someone must call {@link #poll}. For any thread. */
    public final void setPolled(boolean now) {
        polled = now;
        if (!now) {
            wake();
        }
    }

    /** Serves the sockets that are ready, and leaves those for which it has no time to the next turn. Call it from a task. */
    public final void poll() {
        if (!ownThreadSelects && !closing) {
            sockets.find(0);
            serveReady();
        }
    }

    /** While the loop is behind, a favoured channel is read before the others. Call it on the loop. */
    public final void favour(SelectableChannel channel, boolean favoured) {
        sockets.favour(channel, favoured);
    }

    public final SharedBuffer readBuffer() {
        return readBuffer;
    }

    public final SharedBuffer writeBuffer() {
        return writeBuffer;
    }

    @Override
    public final boolean inEventLoop(Thread thread) {
        return thread.equals(holder);
    }

    final boolean isOwnThread() {
        return Thread.currentThread().equals(own);
    }

    /** Its own thread takes all turns once they are long. The count starts again if that is replaced. */
    final long ownThreadsCpuNs() {
        return ManagementFactory.getThreadMXBean()
                .getThreadCpuTime(Objects.requireNonNull(own).threadId());
    }

    /** See {@link CoreWaits#waitMs}. */
    final long ownThreadsCoreWaitMs() {
        CoreWaits waits = coreWaits;
        return waits == null ? 0 : waits.waitMs();
    }

    final void host(Guests visitors) {
        guests = visitors;
    }

    final void wake() {
        switch (state.getAndSet(State.CALLED)) {
            case SELECTING -> sockets.endWait();
            case PARKED -> LockSupport.unpark(own);
            case AWAKE, CALLED -> {}
        }
    }

    /** If it is not free, its holder looks at the tasks again after its turn. */
    final void takeTurnIfFree() {
        if (!turn.tryLock()) {
            return;
        }
        long startNs = beginTurn();
        try {
            runTasks(Brevity.BRIEF_NS);
        } finally {
            endTurn(startNs);
        }
        if (!tasks.isEmpty() || nextTimerNs < sleepsUntilNs) {
            wake();
        }
    }

    /** Call it only while the thread is away from the loop. False if the system has no thread to give. */
    final boolean replaceThread() {
        Thread old = own;
        try {
            startThread();
            return true;
        } catch (OutOfMemoryError _) {
            own = old;
            return false;
        }
    }

    private void startThread() {
        Thread thread = new LoopThread(name, this::serve);
        own = thread;
        thread.start();
    }

    private void serve() {
        coreWaits = CoreWaits.ofThisThread();
        Runnable step = this::takeOwnTurn;
        while (isOwnThread() && !closing) {
            try {
                Guests visitors = guests;
                if (visitors == null) {
                    LoopThread.runAndHelp(step);
                } else {
                    visitors.runAfter(step);
                }
                if (isOwnThread()) {
                    sleep();
                }
            } catch (RuntimeException | Error e) {
                LOG.error("a turn of {} failed", name, e);
            }
        }
        if (isOwnThread()) {
            terminate();
        }
    }

    private void takeOwnTurn() {
        state.set(State.AWAKE);
        turn.lock();
        long startNs = beginTurn();
        try {
            if (ownThreadSelects) {
                ownThreadSelects = false;
                serveReady();
            } else {
                // It was woken for these.
                runTasks(SLICE_NS);
                poll();
            }
            fetchFromScheduledTaskQueue(tasks);
            runTasks(SLICE_NS);
        } finally {
            ownThreadSelects = !polled;
            endTurn(startNs);
        }
    }

    private void sleep() {
        sleepsUntilNs = Long.MAX_VALUE;
        long untilNs = nextTimerNs;
        sleepsUntilNs = untilNs;
        Guests visitors = guests;
        boolean idle = state.compareAndSet(State.AWAKE, ownThreadSelects ? State.SELECTING : State.PARKED)
                && tasks.isEmpty()
                && !closing
                && (visitors == null || !visitors.areWaiting());
        long waitNs = idle ? untilNs - ticker().nanoTime() : 0;
        if (ownThreadSelects) {
            sockets.find(waitNs);
        } else {
            LockSupport.parkNanos(waitNs);
        }
        sleepsUntilNs = Long.MIN_VALUE;
    }

    private void serveReady() {
        if (sockets.serveReady(SLICE_NS)) {
            wake();
        }
    }

    private long beginTurn() {
        holder = Thread.currentThread();
        return System.nanoTime();
    }

    private void runTasks(long forNs) {
        long startNs = System.nanoTime();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            safeExecute(task);
            if (System.nanoTime() - startNs > forNs) {
                break;
            }
        }
        for (Runnable task = atEndOfTurn.poll(); task != null; task = atEndOfTurn.poll()) {
            safeExecute(task);
        }
    }

    private void endTurn(long startNs) {
        long timerNs = nextScheduledTaskDeadlineNanos();
        long latestNs = ticker().nanoTime() + LONGEST_SLEEP_NS;
        nextTimerNs = timerNs < 0 ? latestNs : Math.min(timerNs, latestNs);
        brevity.turnEnded(startNs);
        holder = null;
        turn.unlock();
    }

    private void terminate() {
        turn.lock();
        long startNs = beginTurn();
        try {
            runTasks(LONGEST_SLEEP_NS);
            sockets.closeAll();
            runTasks(LONGEST_SLEEP_NS);
            cancelScheduledTasks();
            sockets.close();
        } finally {
            terminated.setSuccess(null);
            endTurn(startNs);
        }
    }

    @Override
    public final SocketLoop next() {
        return this;
    }

    @Override
    public final EventLoopGroup parent() {
        return (EventLoopGroup) super.parent();
    }

    @Override
    public final Future<IoRegistration> register(IoHandle handle) {
        try {
            return newSucceededFuture(sockets.register((NioIoHandle) handle));
        } catch (IOException | RuntimeException e) {
            return newFailedFuture(e);
        }
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's bootstraps call it.
    public final ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public final ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    @SuppressWarnings("deprecation")
    public final ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public final boolean isCompatible(Class<? extends IoHandle> type) {
        return NioIoHandle.class.isAssignableFrom(type);
    }

    @Override
    public final boolean isIoType(Class<? extends IoHandler> type) {
        return false;
    }

    /** It runs the tasks that it has, closes its sockets and stops, with no quiet period. */
    @Override
    public final Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        shutdown();
        return terminated;
    }

    @Override
    @SuppressWarnings("deprecation")
    public final void shutdown() {
        closing = true;
        wake();
    }

    @Override
    public final Future<?> terminationFuture() {
        return terminated;
    }

    @Override
    public final boolean isShuttingDown() {
        return closing;
    }

    @Override
    public final boolean isShutdown() {
        return isTerminated();
    }

    @Override
    public final boolean isTerminated() {
        return terminated.isDone();
    }

    @Override
    public final boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return terminated.await(timeout, unit);
    }
}
