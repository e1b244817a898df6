package clickledger.cluster.machine;

import clickledger.core.replica.Done;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** Holds the work that shares it to a number of bytes a second. It runs on the node's loop. */
public final class Pacer {
    private static final long NANOS_PER_MS = 1_000_000;

    private final NodeLoop loop;
    private final long firstBytesPerSecond;
    private long bytesPerSecond;
    private long pacedBytes;
    private long freeAtNanos = Long.MIN_VALUE;

    /** Is told the bytes of each piece of work, and says when to go on. It fails once the work is no longer wanted. */
    public interface Pace extends IntFunction<CompletableFuture<Done>> {}

    public Pacer(NodeLoop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        firstBytesPerSecond = bytesPerSecond;
    }

    /** Of the rate that this one began with, for work that must not wait behind this one's. */
    public Pacer another() {
        return new Pacer(loop, firstBytesPerSecond);
    }

    public long bytesPerSecond() {
        return bytesPerSecond;
    }

    public void setBytesPerSecond(long rate) {
        bytesPerSecond = rate;
    }

    /** All that it has been told of. */
    public long pacedBytes() {
        return pacedBytes;
    }

    public Pace until(BooleanSupplier cancelled) {
        return bytes -> {
            if (cancelled.getAsBoolean()) {
                return CompletableFuture.failedFuture(new CancellationException("the replica is stopping"));
            }
            pacedBytes += bytes;
            long nowNanos = loop.elapsedMs() * NANOS_PER_MS;
            freeAtNanos = Math.max(freeAtNanos, nowNanos);
            long waitMs = (freeAtNanos - nowNanos) / NANOS_PER_MS;
            freeAtNanos += bytes * 1000L * NANOS_PER_MS / bytesPerSecond;
            return waitMs == 0 ? CompletableFuture.completedFuture(Done.DONE) : loop.after(waitMs);
        };
    }
}
