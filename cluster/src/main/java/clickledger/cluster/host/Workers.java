package clickledger.cluster.host;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that a node's replicas share.
 *
 * @param background for long computing and writing
 * @param queries for reads that a client waits for
 * @param copies for reading the files that other nodes ask for
 * @param blocking for work that mostly waits; each user bounds its own share
 */
record Workers(ExecutorService background, ExecutorService queries, ExecutorService copies, ExecutorService blocking)
        implements AutoCloseable {

    static Workers create() {
        int cores = Runtime.getRuntime().availableProcessors();
        return new Workers(
                bounded("background", Math.max(4, cores), 65_536),
                bounded("query", Math.max(2, cores), 4096),
                bounded("copy", 4, 256),
                Executors.newCachedThreadPool(named("blocking")));
    }

    static ThreadFactory named(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    /** Interrupts nothing, since an interrupt closes the file channels that other threads use. */
    @Override
    public void close() {
        background.shutdown();
        queries.shutdown();
        copies.shutdown();
        blocking.shutdown();
    }

    private static ExecutorService bounded(String name, int threads, int maxWaiting) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(maxWaiting), named(name));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
