package clickledger.support;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Starts a class, or a test of a concurrent class, only when the machine has cores for one more cluster or runs few others. A fixed
 * number at a time would leave a quick machine idle and starve a slow one. See journal/decisions/ci-on-a-slow-machine.md.
 */
public final class WaitsForCores implements BeforeAllCallback, BeforeEachCallback {
    /** Three nodes and their clients. */
    private static final int CORES = 4;

    /** Half of the cores' worth. A host that steals from every core fails each probe, and the suite would take hours in turn. */
    private static final int FEWEST = Math.max(1, Runtime.getRuntime().availableProcessors() / (2 * CORES));

    private static final double LEAST_SHARE = 0.75;

    /** A single one would soon find a lull. Their pauses also let the load of the last test show. */
    private static final int PROBES = 5;

    private static final Duration PROBE = Duration.ofMillis(60);
    private static final Duration PAUSE = Duration.ofMillis(340);

    private static final Lock TURN = new ReentrantLock(true);
    private static final AtomicInteger RUNNING = new AtomicInteger();

    @Override
    public void beforeAll(ExtensionContext context) throws InterruptedException {
        if (!isConcurrent(context)) {
            admit(context);
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) throws InterruptedException {
        if (isConcurrent(context)) {
            admit(context);
        }
    }

    private static boolean isConcurrent(ExtensionContext context) {
        return context.getRequiredTestClass().isAnnotationPresent(Execution.class);
    }

    private static void admit(ExtensionContext context) throws InterruptedException {
        ExtensionContext.Store store = context.getStore(ExtensionContext.Namespace.GLOBAL);
        // A nested class finds its outer class's place.
        if (store.get(WaitsForCores.class) != null) {
            return;
        }
        long fromNs = System.nanoTime();
        TURN.lockInterruptibly();
        try {
            while (RUNNING.get() >= FEWEST) {
                // Tests that wait for the archive use no cores yet, and would then all start at once.
                var _ = QuickStart.NODE;
                if (hasCores()) {
                    break;
                }
            }
            long waitedS = Duration.ofNanos(System.nanoTime() - fromNs).toSeconds();
            System.out.println(context.getDisplayName() + " starts beside " + RUNNING.getAndIncrement()
                    + " others, after waiting " + waitedS + " s");
        } finally {
            TURN.unlock();
        }
        store.put(WaitsForCores.class, (AutoCloseable) RUNNING::decrementAndGet);
    }

    private static boolean hasCores() throws InterruptedException {
        double sum = 0;
        for (int probe = 0; probe < PROBES; probe++) {
            Thread.sleep(PAUSE);
            sum += coresGiven();
        }
        return sum / PROBES >= LEAST_SHARE * CORES;
    }

    /** It asks by using them, which also accounts for quotas, for a busy host, and for work that gives way. */
    private static double coresGiven() throws InterruptedException {
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long endNs = System.nanoTime() + PROBE.toNanos();
        Callable<Long> spin = () -> {
            long usedNs = 0;
            while (System.nanoTime() < endNs) {
                usedNs = clock.getCurrentThreadCpuTime();
            }
            return usedNs;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(CORES)) {
            return threads.invokeAll(Collections.nCopies(CORES, spin)).stream()
                            .mapToDouble(Future::resultNow)
                            .sum()
                    / PROBE.toNanos();
        }
    }
}
