package clickledger.cluster.host;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Holds the threads that share it to a number of bytes a second. */
final class Pacer {
    private final long bytesPerSecond;
    private long freeAtNanos = System.nanoTime();

    Pacer(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Takes a count of bytes and waits their share of time, or throws if the work is no longer wanted. */
    IntConsumer until(BooleanSupplier cancelled) {
        return bytes -> {
            if (cancelled.getAsBoolean()) {
                throw new CancellationException("the replica is stopping");
            }
            LockSupport.parkNanos(reserve(bytes));
        };
    }

    private synchronized long reserve(int bytes) {
        long now = System.nanoTime();
        long waitNanos = Math.max(0, freeAtNanos - now);
        freeAtNanos = now + waitNanos + bytes * 1_000_000_000L / bytesPerSecond;
        return waitNanos;
    }
}
