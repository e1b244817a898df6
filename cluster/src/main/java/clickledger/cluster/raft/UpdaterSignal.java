package clickledger.cluster.raft;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Wakes Ratis's updater, which has work only when Ratis itself commits. Its own signal is lost if it comes just before the
 * wait, so the updater looks ten times a second. This one is kept, and the updater may sleep.
 */
final class UpdaterSignal extends AwaitForSignal {
    /** Bounds the entries that the updater must pass before it sees that a new leader is ready. */
    private static final long LONGEST_SLEEP_MS = 5000;

    private final Semaphore signals = new Semaphore(0);

    UpdaterSignal() {
        super("updater");
    }

    @Override
    public boolean await(long ignoredTime, TimeUnit ignoredUnit) throws InterruptedException {
        boolean signalled = signals.tryAcquire(LONGEST_SLEEP_MS, TimeUnit.MILLISECONDS);
        signals.drainPermits();
        return signalled;
    }

    @Override
    public void signal() {
        signals.release();
    }
}
