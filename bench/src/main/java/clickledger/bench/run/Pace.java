package clickledger.bench.run;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** Sleeping until a moment on {@link System#nanoTime}. */
final class Pace {
    /** Waking a thread costs more than building a request, so senders wake at most this often. */
    private static final long TICK_NS = 500_000;

    private Pace() {}

    static void sleepUntil(long dueNs) {
        for (long leftNs = dueNs - System.nanoTime(); leftNs > 0; leftNs = dueNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException("the run was interrupted");
            }
        }
    }

    /** Returns at once if the moment has passed, and otherwise at the first tick after it. */
    static void sleepUntilTick(long dueNs) {
        if (dueNs - System.nanoTime() > 0) {
            sleepUntil(Math.ceilDiv(dueNs, TICK_NS) * TICK_NS);
        }
    }
}
