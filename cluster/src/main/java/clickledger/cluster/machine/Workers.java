package clickledger.cluster.machine;

import clickledger.storage.disk.ColdCalls;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that a node's replicas share.
 *
 * @param replicas for the replicas' loops, at most one each
 * @param background for the replicas' own long computing and writing
 * @param longPasses for a ledger's merges and seals. All its replicas begin those at once, which would fill {@code background}.
 * @param queries for reads that a client waits for. They are many, so that each caller can have a few to itself,
 *     and none waits long for a cold disk.
 * @param searches for the searches of history that writes need
 * @param decoders for the long answers of other nodes, most of which are to reads
 * @param blocking for work that mostly waits for a disk; each user bounds its own share
 */
record Workers(
        ExecutorService replicas,
        ExecutorService background,
        ExecutorService longPasses,
        ExecutorService queries,
        ExecutorService searches,
        ExecutorService decoders,
        ExecutorService blocking)
        implements AutoCloseable {
    static Workers create() {
        int cores = Runtime.getRuntime().availableProcessors();
        return new Workers(
                NodeThreads.own(Executors.newCachedThreadPool(LoopThread.factory("replica"))),
                bounded(named("background"), Math.max(4, cores), 65_536),
                bounded(named("background-long"), Math.max(4, cores), 65_536),
                bounded(forUsers("query"), Math.max(24, cores), 4096),
                bounded(forUsers("search"), Math.max(4, cores), 4096),
                bounded(named("decoder"), Math.max(4, cores), 65_536),
                NodeThreads.own(Executors.newCachedThreadPool(LoopThread.factory("blocking"))));
    }

    /** Interrupts nothing, since an interrupt closes the file channels that other threads use. */
    @Override
    public void close() {
        replicas.shutdown();
        background.shutdown();
        longPasses.shutdown();
        queries.shutdown();
        searches.shutdown();
        decoders.shutdown();
        blocking.shutdown();
    }

    /** They give way to writes and publishing, and no hung cold disk holds them. */
    private static ThreadFactory forUsers(String name) {
        ThreadFactory threads = new LowPriorityThreads(name, 5);
        return task -> threads.newThread(() -> ColdCalls.runImpatiently(task));
    }

    private static ThreadFactory named(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    private static ExecutorService bounded(ThreadFactory factory, int threads, int maxWaiting) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(maxWaiting), factory);
        pool.allowCoreThreadTimeOut(true);
        return NodeThreads.own(pool);
    }
}
