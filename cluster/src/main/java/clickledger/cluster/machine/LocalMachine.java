package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Request;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** The real machine. The node's loop is one of the threads that serve its peers' sockets, and on a small machine the only one. */
public final class LocalMachine implements Machine, AutoCloseable {
    private final Disk data;
    private final Disk config;
    private final Disk boot;
    private final Path bootDir;
    private final InstantSource wallClock;
    private final RandomGenerator random = new SecureRandom();
    private final Workers workers = Workers.create();
    private final OwnLoad load;
    private final EventLoopGroup peerThreads;
    private final EventLoopGroup bulkThreads = SocketLoop.group("peer-bulk", 1, SocketLoop::new);
    private final EventLoopGroup streamThreads = new MultiThreadIoEventLoopGroup(
            4, Thread.ofPlatform().name("peer-stream-", 0).daemon().factory(), NioIoHandler.newFactory());
    private final SocketLoop first;
    private final NodeLoop loop;
    private final Guests guests;

    public LocalMachine(Path dataDir, Path stateDir, Path bootDir, InstantSource wallClock) {
        data = new LocalDisk(dataDir);
        config = new LocalDisk(stateDir);
        boot = new LocalDisk(bootDir);
        this.bootDir = bootDir;
        this.wallClock = wallClock;
        // Few, so that messages which arrive together are read in one wake-up.
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 6, 1, 4);
        peerThreads = SocketLoop.group("peer", threadCount, SocketLoop::new);
        first = (SocketLoop) peerThreads.next();
        loop = new OnEventLoop(first, workers.blocking());
        load = new OwnLoad(first);
        guests = Guests.of(first);
    }

    @Override
    public Disk data() {
        return data;
    }

    @Override
    public Disk config() {
        return config;
    }

    @Override
    public Disk boot() {
        return boot;
    }

    @Override
    public NodeLoop loop() {
        return loop;
    }

    @Override
    public ReplicaLoop newReplicaLoop(
            String name, Consumer<Throwable> onFailure, Consumer<DamagedFileException> onDamage) {
        return new PooledLoop(loop, guests, workers, onFailure, onDamage);
    }

    @Override
    public boolean wasOverworked() {
        return load.wasFull();
    }

    @Override
    public long coreWaitMs() {
        return load.coreWaitMs();
    }

    @Override
    public InstantSource wallClock() {
        return wallClock;
    }

    @Override
    public long uptimeMs() throws IOException {
        return Uptime.ofMachineMs();
    }

    /** The path has the boot id. A machine's own names would not do, since a clone has them too. */
    @Override
    public String hostId() throws IOException {
        return bootDir + " "
                + Files.readAttributes(bootDir, BasicFileAttributes.class).fileKey();
    }

    @Override
    public boolean isSinceLaunch(long writtenAtMs) throws IOException {
        long ageMs = System.currentTimeMillis() - writtenAtMs;
        return ageMs >= 0 && ageMs <= Uptime.ofProcessMs() + Uptime.ERROR_MS;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** For traffic between nodes alone, so that a flood of clients' requests cannot delay a heartbeat. */
    public EventLoopGroup peerThreads() {
        return peerThreads;
    }

    /**
     * The loop for a lane's connections, unless any of the {@link #peerThreads} will do. No click waits for the bytes of copies, so none
     * should wait behind them. Heartbeats and probes are for the node's loop, and cost less to read than to hand over.
     */
    public Optional<EventLoop> threadOf(Request.Lane lane) {
        return switch (lane) {
            case BULK -> Optional.of(bulkThreads.next());
            case URGENT, PROBE -> Optional.of(first);
            case DATA -> Optional.empty();
        };
    }

    /** For sending whole files. These wait for the disk, so they are no loops that other threads help. Each starts when it is needed. */
    public EventLoopGroup streamThreads() {
        return streamThreads;
    }

    /** For the long answers of other nodes. */
    public Executor decoders() {
        return workers.decoders();
    }

    @Override
    public void close() {
        peerThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        bulkThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        // One may hang on a disk.
        var _ = streamThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        workers.close();
    }

    /** Once the machine is closed it drops every task, as a crash would. */
    record OnEventLoop(EventLoop thread, Executor pool) implements NodeLoop {
        @Override
        public void execute(Runnable task) {
            try {
                thread.execute(task);
            } catch (RejectedExecutionException e) {
                throwUnlessClosed(e);
            }
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            var _ = alarm(delayMs, task);
        }

        @Override
        public Alarm alarm(long delayMs, Runnable task) {
            try {
                Future<?> timer = thread.schedule(() -> runLogged(task), delayMs, TimeUnit.MILLISECONDS);
                return () -> timer.cancel(false);
            } catch (RejectedExecutionException e) {
                throwUnlessClosed(e);
                return () -> {};
            }
        }

        @Override
        public long elapsedMs() {
            return Elapsed.nowMs();
        }

        @Override
        public <T> CompletableFuture<T> blocking(Callable<T> work) {
            CompletableFuture<T> outcome = new CompletableFuture<>();
            try {
                pool.execute(() -> run(work, outcome));
            } catch (Throwable noThread) {
                // Callers note that work is under way, and would wait for it for ever.
                execute(() -> outcome.completeExceptionally(noThread));
            }
            return outcome;
        }

        private <T> void run(Callable<T> work, CompletableFuture<T> outcome) {
            try {
                T value = work.call();
                LoopThread.runAndHelp(() -> execute(() -> outcome.complete(value)));
            } catch (Throwable failure) {
                execute(() -> outcome.completeExceptionally(failure));
            }
        }

        private static void runLogged(Runnable task) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                LoggerFactory.getLogger(LocalMachine.class).error("a task on the node's loop failed", e);
            }
        }

        private void throwUnlessClosed(RejectedExecutionException rejection) {
            if (!thread.isShuttingDown()) {
                throw rejection;
            }
        }
    }
}
